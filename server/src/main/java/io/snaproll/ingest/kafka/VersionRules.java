package io.snaproll.ingest.kafka;

import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.kafka.KafkaSettings.Source;
import io.snaproll.ingest.kafka.Topics.Topic;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a version that is already in a table from beating a newer record. Offsets order a key's
 * records only within one partition of one topic. Whenever a key may have been elsewhere, the
 * partition stops, and a skip raises its version base above those of all the table's cursors. The
 * consumer's thread owns it.
 */
final class VersionRules {
  /** Above any offset that a partition reaches. */
  private static final long BASE_STEP = 1L << 44;

  /** The lowest base for a table that has versions from a column or from source positions. */
  private static final long MIN_RAISED_BASE = 1L << 62;

  private final String topicName;
  private final Topic topic;
  private final Source source;
  private final Supplier<Map<String, KafkaPosition>> otherCursors;

  /** {@code otherCursors} returns the table's other committed cursors, by name. */
  VersionRules(
      String topicName,
      Topic topic,
      Source source,
      Supplier<Map<String, KafkaPosition>> otherCursors) {
    this.topicName = topicName;
    this.topic = topic;
    this.source = source;
    this.otherCursors = otherCursors;
  }

  /** Gives the cursor the state of the topic's format, unless the table's versions forbid that. */
  void applyFormat(KafkaPosition position) {
    if (source.format() != Format.DEBEZIUM_WITH_OFFSET_VERSIONS) {
      checkVersionsAreColumns(position);
    }
    if (source.format() == Format.JSON) {
      position.debezium = null;
      return;
    }
    Long base = null;
    if (source.format() == Format.DEBEZIUM_WITH_OFFSET_VERSIONS) {
      // Until its first row, a partition follows the skips of the others.
      base = position.hasRows ? position.findVersionBase() : null;
      base = base == null ? computeHighestBase(position) : base;
    }
    if (position.debezium == null) {
      position.debezium = new DebeziumState();
    }
    position.debezium.versionBase = base;
  }

  private void checkVersionsAreColumns(KafkaPosition position) {
    String prefix = KafkaPosition.formatCursorPrefix(source.table()) + topicName + "/";
    Predicate<Predicate<KafkaPosition>> anyCursor =
        test ->
            test.test(position)
                || otherCursors.get().entrySet().stream()
                    .anyMatch(
                        entry -> entry.getKey().startsWith(prefix) && test.test(entry.getValue()));
    if (anyCursor.test(cursor -> cursor.legacyDebezium != null)) {
      throw PartitionStoppedException.createUnskippable(
          ("an earlier release has read topic %s, and gave the rows of table %s versions from"
               + " source positions. To upgrade, set the connector's exactly.once.support=required"
               + " and restart the nodes with --kafka-offset-versions %1$s, which continues above"
               + " those versions; or replace the topic by CREATE SOURCE")
              .formatted(topicName, source.table()));
    }
    if (anyCursor.test(KafkaPosition::hasAssignedVersions)) {
      throw PartitionStoppedException.createUnskippable(
          ("table %s has versions from the offsets of topic %s, which a column's versions cannot"
                  + " follow; start the node with --kafka-offset-versions %2$s, or use a new table")
              .formatted(source.table(), topicName));
    }
  }

  /** Requires {@link #applyFormat}. Other cursors may change, so the caller repeats it. */
  void checkOtherCursors(KafkaPosition position) {
    checkOtherTopics(position);
    if (position.debezium != null) {
      checkPartitionCount(position, position.debezium);
      checkKeySchemas(position.debezium);
    }
  }

  private void checkOtherTopics(KafkaPosition position) {
    boolean hasOffsetVersions = position.findVersionBase() != null;
    for (Map.Entry<String, KafkaPosition> entry : otherCursors.get().entrySet()) {
      KafkaPosition other = entry.getValue();
      if (other.topicId.equals(topic.id())) {
        checkReplacedTopics(position, other);
        continue;
      }
      if (position.acceptedTopicIds.contains(other.topicId)
          || !(hasOffsetVersions ? other.hasRows : other.hasAssignedVersions())) {
        continue;
      }
      if (position.hasEarlierFormat() && !hasOffsetVersions) {
        position.acceptedTopicIds.add(other.topicId);
        continue;
      }
      throw createOtherTopicStop(
          KafkaPosition.parseTopicName(entry.getKey()), other.topicId, hasOffsetVersions);
    }
  }

  /**
   * A partition that has left this topic and returned to it, as after a broker's restore, may have
   * the only record of the topics in between.
   */
  private void checkReplacedTopics(KafkaPosition position, KafkaPosition other) {
    if (position.findVersionBase() == null || !other.acceptedTopicIds.contains(topic.id())) {
      return;
    }
    for (String topicId : other.acceptedTopicIds) {
      if (!topicId.equals(topic.id()) && !position.acceptedTopicIds.contains(topicId)) {
        if (position.hasRows) {
          throw createOtherTopicStop(topicName, topicId, true);
        }
        position.acceptedTopicIds.add(topicId);
      }
    }
  }

  private PartitionStoppedException createOtherTopicStop(
      String otherName, String otherId, boolean hasOffsetVersions) {
    return new PartitionStoppedException(
        "table %s also has rows from topic %s (id %s), whose versions do not compare with this topic's. A skip continues %s"
            .formatted(
                source.table(),
                otherName,
                otherId,
                hasOffsetVersions
                    ? "above them, which is right only if that topic has ended or shares no key"
                    : "below them, which is right only if that topic shares no key"),
        accepted -> {
          accepted.acceptedTopicIds.add(otherId);
          raiseBase(accepted);
        });
  }

  private void checkPartitionCount(KafkaPosition position, DebeziumState state) {
    if (state.partitionCount != topic.partitionCount()
        && Stream.concat(Stream.of(position), streamOtherPartitions())
            .anyMatch(this::hasRowsOfOtherPartitionCount)) {
      throw new PartitionStoppedException(
          ("the partition count of topic %s has changed to %d, so a key's records may be in two"
                  + " partitions. A skip continues")
              .formatted(topicName, topic.partitionCount()),
          accepted -> {
            accepted.getDebezium().partitionCount = topic.partitionCount();
            raiseBase(accepted);
          });
    }
    state.partitionCount = topic.partitionCount();
  }

  private boolean hasRowsOfOtherPartitionCount(KafkaPosition cursor) {
    return cursor.hasRows
        && cursor.debezium != null
        && cursor.debezium.partitionCount != 0
        && cursor.debezium.partitionCount != topic.partitionCount();
  }

  /** Finds the change of a schema that no single partition has seen. */
  private void checkKeySchemas(DebeziumState state) {
    if (state.keySchemaHash != null
        && !state.keySchemaAccepted
        && streamOtherPartitions()
            .map(cursor -> cursor.debezium)
            .filter(Objects::nonNull)
            .anyMatch(
                other ->
                    other.keySchemaHash != null
                        && !other.keySchemaAccepted
                        && !other.keySchemaHash.equals(state.keySchemaHash))) {
      throw createKeySchemaStop(state.keySchemaHash);
    }
  }

  PartitionStoppedException createKeySchemaStop(int keySchemaHash) {
    return new PartitionStoppedException(
        ("the record keys of topic %s have two schemas, so a key's records may be in two"
                + " partitions. Skip in each partition that has the newer schema, and then take a"
                + " snapshot")
            .formatted(topicName),
        accepted -> {
          accepted.getDebezium().keySchemaHash = keySchemaHash;
          accepted.getDebezium().keySchemaAccepted = true;
          raiseBase(accepted);
        });
  }

  /** Has no effect unless the versions are offsets. */
  void raiseBase(KafkaPosition position) {
    if (position.findVersionBase() != null) {
      position.getDebezium().versionBase = Math.addExact(computeHighestBase(position), BASE_STEP);
    }
  }

  private long computeHighestBase(KafkaPosition position) {
    return Stream.concat(Stream.of(position), otherCursors.get().values().stream())
        .mapToLong(VersionRules::computeMinBase)
        .max()
        .orElseThrow();
  }

  private static long computeMinBase(KafkaPosition cursor) {
    if (cursor.legacyDebezium != null) {
      // The step also covers the versions with which operators have corrected rows.
      return Math.max(
          MIN_RAISED_BASE, Math.addExact(cursor.legacyDebezium.highestVersion(), BASE_STEP));
    }
    return Objects.requireNonNullElse(
        cursor.findVersionBase(), cursor.hasRows ? MIN_RAISED_BASE : 0);
  }

  private Stream<KafkaPosition> streamOtherPartitions() {
    return otherCursors.get().values().stream().filter(other -> other.topicId.equals(topic.id()));
  }
}
