package io.snaproll.acceptance.model;

import static io.snaproll.acceptance.model.Marketplace.CURRENCIES;
import static io.snaproll.acceptance.model.Marketplace.DAY_COUNT;
import static io.snaproll.acceptance.model.Marketplace.FIRST_DAY;
import static io.snaproll.acceptance.model.Marketplace.REASONS;

import io.snaproll.acceptance.model.Marketplace.Table;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the two marketplace views must contain at each retained snapshot, derived only from the
 * events that clients sent. Not thread-safe. Memory is bounded by the number of amendable keys and
 * the changes since the horizon, not by the length of the history.
 */
public final class RollupModel {
  private static final List<String> DAYS =
      IntStream.range(0, DAY_COUNT).mapToObj(day -> FIRST_DAY.plusDays(day).toString()).toList();

  private record RowKey(Table table, long key) {}

  /** An inclusive range of indexes of one dimension. */
  private record Range(int first, int last) {
    /** Returns one range for each value if the tile keeps the dimension, else this range. */
    List<Range> splitRange(boolean keepsDimension) {
      return keepsDimension
          ? IntStream.rangeClosed(first, last).mapToObj(index -> new Range(index, index)).toList()
          : List.of(this);
    }
  }

  private record ResultRow(int sellerId, int day, int currency, int reason, long[] sums) {
    long getRankedCents() {
      return sums[1] - sums[2];
    }
  }

  private final int sellerCount;
  private final RetainedSnapshots retainedSnapshots;
  private final Map<RowKey, Event> winningEvents = new HashMap<>();

  /** Dense by seller, day, currency and reason. Seller {@code sellerCount} sums all the others. */
  private final Map<Table, @Nullable VersionedGroup[]> groupsByTable = new EnumMap<>(Table.class);

  /** By seller, the amounts of all rows ever added: no ranked sum of the seller exceeds it. */
  private final long[] addedCentsBySeller;

  public RollupModel(int sellerCount, RetainedSnapshots retainedSnapshots) {
    this.sellerCount = sellerCount;
    addedCentsBySeller = new long[sellerCount];
    this.retainedSnapshots = retainedSnapshots;
  }

  /** Applies one request; {@code snapshotId} never decreases between calls. */
  public void applyEvents(long snapshotId, List<Event> events) {
    for (Event event : events) {
      if (event.key() < Event.FIRST_WRITE_ONCE_KEY) {
        RowKey rowKey = new RowKey(event.table(), event.key());
        Event previous = winningEvents.get(rowKey);
        if (previous != null) {
          if (!event.supersedes(previous)) {
            continue;
          }
          addEvent(snapshotId, previous, -1);
        }
        winningEvents.put(rowKey, event);
      }
      addEvent(snapshotId, event, 1);
    }
  }

  /** Returns the expected {@code rows} of {@code tile}, as JSON without whitespace. */
  public String evaluateTile(Tile tile, long snapshotId) {
    return formatRows(
        tile, tile.isRanking() ? rankSellers(tile, snapshotId) : listRows(tile, snapshotId));
  }

  private List<ResultRow> rankSellers(Tile tile, long snapshotId) {
    Range days = new Range(tile.firstDayIndex(), tile.lastDayIndex());
    Range reasons = new Range(0, tile.table().getReasonCount() - 1);
    boolean isDescending = tile.grouping() == Tile.Grouping.TOP_SELLERS;
    Comparator<ResultRow> order = Comparator.comparingLong(ResultRow::getRankedCents);
    List<ResultRow> rows = new ArrayList<>();
    long minCents = Long.MIN_VALUE;
    for (int sellerId = 0; sellerId < sellerCount; sellerId++) {
      if (addedCentsBySeller[sellerId] < minCents) {
        continue;
      }
      long[] sums =
          sumGroups(
              tile.table(), snapshotId, List.of(sellerId), days, tile.currencyIndex(), reasons);
      if (sums[0] == 0) {
        continue;
      }
      rows.add(new ResultRow(sellerId, days.first, tile.currencyIndex(), reasons.first, sums));
      // The sort is stable, so ties stay in seller order.
      rows.sort(isDescending ? order.reversed() : order);
      if (rows.size() > Tile.RANKED_SELLER_COUNT) {
        rows.removeLast();
        minCents = isDescending ? rows.getLast().getRankedCents() : minCents;
      }
    }
    return rows;
  }

  private List<ResultRow> listRows(Tile tile, long snapshotId) {
    List<Range> dayRanges =
        new Range(tile.firstDayIndex(), tile.lastDayIndex()).splitRange(tile.grouping().keepsDay);
    List<Range> reasonRanges =
        new Range(0, tile.table().getReasonCount() - 1).splitRange(tile.keepsReason());
    List<ResultRow> rows = new ArrayList<>();
    for (List<Integer> sellerIds : partitionSellers(tile)) {
      for (Range days : dayRanges) {
        for (int currency = 0; currency < CURRENCIES.size(); currency++) {
          if (tile.currencyIndex() != Tile.ALL_CURRENCIES && tile.currencyIndex() != currency) {
            continue;
          }
          for (Range reasons : reasonRanges) {
            long[] sums = sumGroups(tile.table(), snapshotId, sellerIds, days, currency, reasons);
            if (sums[0] != 0) {
              rows.add(
                  new ResultRow(sellerIds.getFirst(), days.first, currency, reasons.first, sums));
            }
          }
        }
      }
    }
    return rows;
  }

  private List<List<Integer>> partitionSellers(Tile tile) {
    List<Integer> sellerIds = tile.sellerIds();
    if (!tile.grouping().keepsSeller) {
      return List.of(sellerIds.isEmpty() ? List.of(sellerCount) : sellerIds);
    }
    return (sellerIds.isEmpty() ? IntStream.range(0, sellerCount).boxed() : sellerIds.stream())
        .map(List::of)
        .toList();
  }

  private long[] sumGroups(
      Table table,
      long snapshotId,
      List<Integer> sellerIds,
      Range days,
      int currency,
      Range reasons) {
    @Nullable VersionedGroup[] groups = getGroups(table);
    long[] sums = new long[3];
    for (int sellerId : sellerIds) {
      for (int day = days.first; day <= days.last; day++) {
        for (int reason = reasons.first; reason <= reasons.last; reason++) {
          VersionedGroup group = groups[getGroupIndex(table, sellerId, day, currency, reason)];
          if (group != null) {
            group.addMeasures(snapshotId, sums);
          }
        }
      }
    }
    return sums;
  }

  private static String formatRows(Tile tile, List<ResultRow> rows) {
    StringBuilder json = new StringBuilder("[");
    for (ResultRow row : rows) {
      json.append(json.length() == 1 ? "[" : ",[");
      if (tile.grouping().keepsSeller) {
        json.append(row.sellerId).append(',');
      }
      if (tile.grouping().keepsDay) {
        json.append('"').append(DAYS.get(row.day)).append("\",");
      }
      json.append('"').append(CURRENCIES.get(row.currency)).append("\",");
      if (tile.keepsReason()) {
        json.append(REASONS.get(row.reason)).append(',');
      }
      json.append(row.sums[0]).append(',').append(row.sums[1]);
      if (tile.table() == Table.ORDERS) {
        json.append(',').append(row.sums[2]).append(',').append(row.sums[1] - row.sums[2]);
      }
      json.append(']');
    }
    return json.append(']').toString();
  }

  private void addEvent(long snapshotId, Event event, int sign) {
    Event.Row row = event.row();
    if (row == null || row.isCancelled()) {
      return;
    }
    if (sign > 0) {
      addedCentsBySeller[row.sellerId()] += row.amountCents();
    }
    Table table = event.table();
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochSecond(row.epochSecond()), table.zone);
    int day = (int) (date.toEpochDay() - FIRST_DAY.toEpochDay());
    @Nullable VersionedGroup[] groups = getGroups(table);
    for (int sellerId : new int[] {row.sellerId(), sellerCount}) {
      int index = getGroupIndex(table, sellerId, day, row.currencyIndex(), row.reasonIndex());
      VersionedGroup group = groups[index];
      if (group == null) {
        group = new VersionedGroup();
        groups[index] = group;
      }
      group.addRow(snapshotId, row, sign, retainedSnapshots);
    }
  }

  private @Nullable VersionedGroup[] getGroups(Table table) {
    return groupsByTable.computeIfAbsent(
        table, _ -> new VersionedGroup[getGroupIndex(table, sellerCount + 1, 0, 0, 0)]);
  }

  private static int getGroupIndex(Table table, int sellerId, int day, int currency, int reason) {
    return ((sellerId * DAY_COUNT + day) * CURRENCIES.size() + currency) * table.getReasonCount()
        + reason;
  }
}
