package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;

/** What the tile load did in one interval. Not thread-safe. */
final class QueryStats {
  final Latencies pages = new Latencies();

  /** From a page's intended send time until its event loop got to it. */
  final Latencies generatorLag = new Latencies();

  long answeredCount;
  long answerByteCount;

  /** Tiles that got 429 or 503. */
  long refusedCount;

  /** Tiles that got another 5xx, timed out or lost their connection. */
  long failedCount;

  private final Map<TileType, Latencies> tiles = new EnumMap<>(TileType.class);

  QueryStats() {
    TileType.ALL.forEach(type -> tiles.put(type, new Latencies()));
  }

  Latencies getTileLatencies(TileType type) {
    return requireNonNull(tiles.get(type));
  }

  long countUnanswered() {
    return refusedCount + failedCount;
  }

  Latencies mergeTileLatencies() {
    Latencies merged = new Latencies();
    tiles.values().forEach(merged::add);
    return merged;
  }

  void add(QueryStats other) {
    pages.add(other.pages);
    generatorLag.add(other.generatorLag);
    answeredCount += other.answeredCount;
    answerByteCount += other.answerByteCount;
    refusedCount += other.refusedCount;
    failedCount += other.failedCount;
    tiles.forEach((type, latencies) -> latencies.add(other.getTileLatencies(type)));
  }
}
