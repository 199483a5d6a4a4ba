package io.snaproll.lake;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import io.snaproll.common.Json;
import java.util.List;
import tools.jackson.core.type.TypeReference;

/**
 * Further keys of a request that exceeds one {@link Erasure}. The field names are part of the lake
 * format.
 *
 * @param id a digest of the table and the keys
 * @param keys {@link Erasure#keys} as JSON in one zstd frame
 * @param expiryLogTimeMillis {@code Long.MAX_VALUE} once the part is queued behind an erasure
 */
@SuppressWarnings("ArrayRecordComponent")
public record ErasurePart(String id, int tableId, byte[] keys, long expiryLogTimeMillis) {

  public static ErasurePart create(int tableId, List<List<String>> keys) {
    byte[] json = Json.MAPPER.writeValueAsBytes(keys);
    String id = Hashing.sha256().newHasher().putInt(tableId).putBytes(json).hash().toString();
    return new ErasurePart(id, tableId, Zstd.compress(json), 0);
  }

  List<List<String>> decodeKeys() {
    byte[] json = Zstd.decompress(keys, Math.toIntExact(Zstd.getFrameContentSize(keys)));
    return Json.MAPPER.readValue(json, new TypeReference<List<List<String>>>() {});
  }

  ErasurePart withExpiry(long logTimeMillis) {
    return new ErasurePart(id, tableId, keys, logTimeMillis);
  }
}
