package io.snaproll.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.TablePurges;
import io.snaproll.schema.RowBatch;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Searches the bytes of every object of the lake, referenced or not, for erased values of {@code
 * email}. It knows no format but the zstd frame.
 */
final class ErasureCheck {
  private static final Pattern EMAIL = Pattern.compile("user\\d+@example");
  private static final Pattern ZSTD_MAGIC = Pattern.compile("\\x28\\xB5\\x2F\\xFD");
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private record RowKey(int tableId, String id) {}

  private final Scheduler scheduler;
  private final Storage storage;
  private final Multimap<RowKey, String> retainedEmails = ArrayListMultimap.create();
  private final Set<String> erasedEmails = new HashSet<>();
  private long lastRewriteMicros;

  /** The snapshot at which the last erasure's first part started, and the values at that time. */
  private long requestSnapshotId;

  private Multimap<RowKey, String> erasableEmails = ArrayListMultimap.create();

  ErasureCheck(Scheduler scheduler, Storage storage) {
    this.scheduler = scheduler;
    this.storage = storage;
  }

  static String formatEmail(int number) {
    return "user" + number + "@example";
  }

  /** Records the entry {@code snapshotId}, given its events and the state after it. */
  void recordEntry(long snapshotId, List<RowBatch> batches, Erasures erasures, boolean hasRequest) {
    batches.forEach(this::recordEmails);
    if (hasRequest && erasures.startSnapshotId() == snapshotId) {
      requestSnapshotId = snapshotId;
      erasableEmails = ArrayListMultimap.create(retainedEmails);
    }
    if (erasures.cutoffSnapshotId() == snapshotId) {
      recordCutoff(erasures.last());
    } else if (erasures.rewriteSnapshotId() == snapshotId) {
      lastRewriteMicros = scheduler.getNowMicros();
      if (!hasRequest && erasures.startSnapshotId() == snapshotId) {
        scheduler.count(Coverage.ERASURE_OF_QUEUED_PART);
      }
    } else if (erasures.updateSnapshotId() == snapshotId
        && erasures.phase() == Erasures.Phase.COMPLETE) {
      checkCompletion();
    }
  }

  long getRequestSnapshotId() {
    return requestSnapshotId;
  }

  /** Returns the erased values of each object that has any. */
  Map<String, Set<String>> findErasedEmails() {
    Map<String, Set<String>> emailsByKey = new TreeMap<>();
    for (String key : storage.list("")) {
      emailsByKey.put(key, Sets.intersection(searchObject(key), erasedEmails));
    }
    emailsByKey.values().removeIf(Set::isEmpty);
    return emailsByKey;
  }

  /**
   * Checks that the events of all tables but the purged have exactly the values that were not
   * erased.
   */
  void checkRetainedEmails(List<RowBatch> batches, TablePurges purges) {
    Multimap<RowKey, String> expected =
        Multimaps.filterKeys(retainedEmails, key -> !purges.contains(key.tableId()));
    ErasureCheck actual = new ErasureCheck(scheduler, storage);
    batches.forEach(actual::recordEmails);
    scheduler.check(
        actual.retainedEmails.asMap().equals(expected.asMap()),
        "the events have the emails %s, expected %s",
        actual.retainedEmails,
        expected);
  }

  private void recordEmails(RowBatch batch) {
    for (int i = 0; EventModel.hasEmail(batch.table()) && i < batch.rowCount(); i++) {
      if (!batch.isNull(EventModel.EMAIL_COLUMN_INDEX, i)) {
        retainedEmails.put(
            new RowKey(batch.table().id(), Long.toString(batch.getLong(0, i))),
            new String(batch.getBytes(EventModel.EMAIL_COLUMN_INDEX, i), ISO_8859_1));
      }
    }
  }

  private void recordCutoff(Erasure erasure) {
    if (erasure.columnIndexes().contains(EventModel.EMAIL_COLUMN_INDEX)) {
      for (List<String> key : erasure.keys()) {
        RowKey rowKey = new RowKey(erasure.tableId(), key.getFirst());
        erasedEmails.addAll(erasableEmails.get(rowKey));
        retainedEmails.get(rowKey).removeAll(erasableEmails.get(rowKey));
        if (retainedEmails.containsKey(rowKey)) {
          scheduler.count(Coverage.ERASURE_BESIDE_LATER_VALUE);
        }
      }
    }
    for (String key : findErasedEmails().keySet()) {
      if (key.startsWith("data/")) {
        scheduler.count(Coverage.ERASURE_FROM_EVENT_FILE);
      } else if (key.startsWith("changelog/")) {
        scheduler.count(Coverage.ERASURE_FROM_CHANGE_LOG);
      } else if (key.startsWith("rollups/")) {
        scheduler.count(Coverage.ERASURE_FROM_ROLLUPS);
      }
    }
  }

  /**
   * Nothing can prevent a delayed write, or the return of a deleted object after a power loss.
   * {@link RecoveryCheck} waits for the deletion of those objects.
   */
  private void checkCompletion() {
    scheduler.count(Coverage.ERASURE_COMPLETED);
    findErasedEmails()
        .forEach(
            (key, emails) ->
                scheduler.check(
                    storage.getWriteMicros(key) > lastRewriteMicros,
                    "the erasure is complete, but %s has %s",
                    key,
                    emails));
  }

  private Set<String> searchObject(String key) {
    byte[] object = storage.get(key);
    String text = new String(object, ISO_8859_1);
    String frames =
        ZSTD_MAGIC
            .matcher(text)
            .results()
            .map(match -> decompressFrame(Arrays.copyOfRange(object, match.start(), object.length)))
            .collect(Collectors.joining(" ", " ", ""));
    return EMAIL
        .matcher(text + frames)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  /** Returns the frame at the start of {@code bytes}, or nothing if a fault has damaged it. */
  private static String decompressFrame(byte[] bytes) {
    try {
      byte[] frame = Arrays.copyOf(bytes, (int) Zstd.findFrameCompressedSize(bytes));
      int length = Math.clamp(Zstd.getFrameContentSize(frame), 0, MAX_FRAME_BYTES);
      return new String(Zstd.decompress(frame, length), ISO_8859_1);
    } catch (ZstdException e) {
      return "";
    }
  }
}
