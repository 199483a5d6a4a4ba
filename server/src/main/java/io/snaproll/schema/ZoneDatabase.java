package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Suppliers;
import io.snaproll.common.Json;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lake's copy of the rules of all time zones, for views that take the zone from a column. It is
 * stored compressed, and decoded on first use. Thread-safe.
 */
public final class ZoneDatabase {
  private static final int COMPRESSION_LEVEL = 15;

  private record Content(Map<String, ZoneDefinition> zones) {}

  private final String encoded;
  private final Supplier<Map<String, ZoneDefinition>> zones = Suppliers.memoize(this::decodeZones);
  private final Map<ByteBuffer, ZoneOffsets> offsetsByName = new ConcurrentHashMap<>();

  ZoneDatabase(String encoded) {
    this.encoded = encoded;
  }

  /** Copies the current zones, except that those of {@code storedZones} keep their rules. */
  static ZoneDatabase capture(Map<String, ZoneDefinition> storedZones) {
    Map<String, ZoneDefinition> all = new TreeMap<>(storedZones);
    ZoneId.getAvailableZoneIds()
        .forEach(name -> all.computeIfAbsent(name, ZoneDefinition::capture));
    byte[] json = Json.MAPPER.writeValueAsBytes(new Content(all));
    return new ZoneDatabase(
        Base64.getEncoder().encodeToString(Zstd.compress(json, COMPRESSION_LEVEL)));
  }

  String getEncoded() {
    return encoded;
  }

  public Map<String, ZoneDefinition> getZones() {
    return zones.get();
  }

  /** {@code name} is UTF-8, and must not change afterwards. */
  @Nullable ZoneOffsets findOffsets(byte[] name) {
    return offsetsByName.computeIfAbsent(
        ByteBuffer.wrap(name),
        _ -> {
          ZoneDefinition zone = getZones().get(new String(name, UTF_8));
          return zone == null ? null : new ZoneOffsets(zone);
        });
  }

  private Map<String, ZoneDefinition> decodeZones() {
    byte[] json = Zstd.decompress(Base64.getDecoder().decode(encoded));
    return Json.MAPPER.readValue(json, Content.class).zones();
  }
}
