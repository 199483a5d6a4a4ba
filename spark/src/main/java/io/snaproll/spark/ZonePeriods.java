package io.snaproll.spark;

import io.snaproll.schema.Schema;
import io.snaproll.schema.ZoneDefinition;
import io.snaproll.schema.ZoneOffsets;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The lake's rules for one time zone, which may differ from those of Spark's JDK. Immutable. */
record ZonePeriods(long[] startMicros, long[] offsetMicros, long cycleStartMicros)
    implements Serializable {
  static Map<String, ZonePeriods> copyZones(Schema schema) {
    Map<String, ZoneDefinition> definitions = new HashMap<>();
    schema.findZoneDatabase().ifPresent(database -> definitions.putAll(database.getZones()));
    definitions.putAll(schema.zones());
    Map<String, ZonePeriods> zones = new HashMap<>();
    definitions.forEach((name, zone) -> zones.put(name, copyOf(new ZoneOffsets(zone))));
    return zones;
  }

  private static ZonePeriods copyOf(ZoneOffsets offsets) {
    return new ZonePeriods(
        IntStream.range(0, offsets.getPeriodCount()).mapToLong(offsets::getStartMicros).toArray(),
        IntStream.range(0, offsets.getPeriodCount()).mapToLong(offsets::getOffsetMicros).toArray(),
        offsets.getCycleStartMicros());
  }

  long convertToLocal(long micros) {
    long cycleCount =
        micros < cycleStartMicros ? 0 : (micros - cycleStartMicros) / ZoneOffsets.CYCLE_MICROS;
    int index = Arrays.binarySearch(startMicros, micros - cycleCount * ZoneOffsets.CYCLE_MICROS);
    return micros + offsetMicros[index < 0 ? ~index - 1 : index];
  }
}
