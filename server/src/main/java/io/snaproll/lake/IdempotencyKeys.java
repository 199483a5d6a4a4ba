package io.snaproll.lake;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Command.KeyedRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The recently committed idempotency keys of a {@link LakeState}, whose lock guards them. They are
 * also kept in encoded chunks, so that taking a manifest does not hold the lock for long.
 */
final class IdempotencyKeys {
  private static final int CHUNK_BYTES = 64 << 10;

  /** The oldest chunk may begin with expired keys, which the next entry expires again. */
  private record Chunk(byte[] encoded, long lastLogTimeMillis) {}

  private record Key(long high, long low) {}

  private record Commit(long bodyDigest, long snapshotId, long logTimeMillis) {}

  private final SequencedMap<Key, Commit> commits = new LinkedHashMap<>();
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private final ByteWriter openChunk = new ByteWriter();

  IdempotencyKeys(List<byte[]> encodedChunks) {
    for (byte[] encoded : encodedChunks) {
      ByteReader reader = new ByteReader(encoded);
      while (reader.hasRemaining()) {
        putCommit(
            new Key(reader.readUnsigned(), reader.readUnsigned()),
            new Commit(reader.readUnsigned(), reader.readUnsigned(), reader.readUnsigned()));
      }
    }
  }

  /** Returns whether the new keys among {@code requests} stay within the limit. */
  boolean hasCapacityFor(List<KeyedRequest> requests, int maxCount) {
    long newCount =
        requests.stream().filter(request -> !commits.containsKey(toKey(request))).count();
    return commits.size() + newCount <= maxCount;
  }

  /** Records {@code request} as part of {@code entry}; returns false if its key is known. */
  boolean add(KeyedRequest request, LogEntry entry) {
    Key key = toKey(request);
    if (commits.containsKey(key)) {
      return false;
    }
    putCommit(key, new Commit(request.bodyDigest(), entry.snapshotId(), entry.logTimeMillis()));
    return true;
  }

  /** Returns the snapshot of the commit with the same key and content, or a conflict. */
  long getSnapshotId(KeyedRequest request) {
    Commit commit = commits.get(toKey(request));
    return commit != null && commit.bodyDigest() == request.bodyDigest()
        ? commit.snapshotId()
        : Outcome.EventsCommitted.KEY_CONFLICT;
  }

  void expire(long logTimeMillis, long lifetimeMillis) {
    Iterator<Commit> oldestFirst = commits.values().iterator();
    while (oldestFirst.hasNext()
        && oldestFirst.next().logTimeMillis() + lifetimeMillis < logTimeMillis) {
      oldestFirst.remove();
    }
    while (!chunks.isEmpty()
        && chunks.getFirst().lastLogTimeMillis() + lifetimeMillis < logTimeMillis) {
      chunks.removeFirst();
    }
  }

  List<byte[]> encode() {
    return Stream.concat(chunks.stream().map(Chunk::encoded), Stream.of(openChunk.toByteArray()))
        .toList();
  }

  /** A key that expired and was used again occurs twice in the chunks. */
  private void putCommit(Key key, Commit commit) {
    commits.putLast(key, commit);
    openChunk.writeUnsigned(key.high());
    openChunk.writeUnsigned(key.low());
    openChunk.writeUnsigned(commit.bodyDigest());
    openChunk.writeUnsigned(commit.snapshotId());
    openChunk.writeUnsigned(commit.logTimeMillis());
    if (openChunk.size() >= CHUNK_BYTES) {
      chunks.add(new Chunk(openChunk.toByteArray(), commit.logTimeMillis()));
      openChunk.clear();
    }
  }

  private static Key toKey(KeyedRequest request) {
    return new Key(request.keyDigestHigh(), request.keyDigestLow());
  }
}
