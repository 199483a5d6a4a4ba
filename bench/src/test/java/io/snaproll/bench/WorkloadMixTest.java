package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.LocalDate;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WorkloadMixTest {
  private static final int DRAW_COUNT = 300_000;

  @Test
  void eventsHaveTheStandardShares() {
    EventGenerator generator = new EventGenerator(new SplittableRandom(1), HistorySize.EMPTY);
    Set<Long> sentEvents = new HashSet<>();
    Map<Integer, Integer> highestVersions = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (long event : generator.generateHistoryEvents(50_000)) {
      sentEvents.add(event);
      highestVersions.put(Orders.getOrderIndex(event), 1);
    }
    for (long event : generator.generateLiveEvents(DRAW_COUNT)) {
      int version = Orders.getVersion(event);
      int highestVersion = highestVersions.merge(Orders.getOrderIndex(event), version, Math::max);
      String kind = version < highestVersion ? "late" : version > 1 ? "amendment" : "new";
      counts.merge(sentEvents.add(event) ? kind : "duplicate", 1, Integer::sum);
    }
    assertShare(counts.get("amendment"), 12);
    assertShare(counts.get("duplicate"), 1);
    assertShare(counts.get("late"), 1);
  }

  @Test
  void aHotSellerHasThreeOrdersInTen() {
    Marketplace marketplace =
        new Marketplace.Definition(1, 60_000, 400, LocalDate.of(2027, 1, 5), true)
            .createMarketplace();
    NormalizedRows rows = new NormalizedRows(1, marketplace, 60_000, 0);
    int hotOrderCount = 0;
    for (int index = 0; index < DRAW_COUNT; index++) {
      hotOrderCount +=
          rows.computeOrder(index, 1).sellerId() == marketplace.getHotSellerId() ? 1 : 0;
    }
    assertShare(hotOrderCount, 30);
  }

  @Test
  void tilesHaveTheStandardSharesAndRanges() {
    Marketplace marketplace = new Marketplace(1, 60_000, 400, LocalDate.of(2027, 1, 5));
    SplittableRandom random = new SplittableRandom(1);
    Map<TileType, Integer> counts = new EnumMap<>(TileType.class);
    Map<TileType, Set<Integer>> dayCounts = new EnumMap<>(TileType.class);
    Set<Integer> endpointDays = new HashSet<>();
    int hotPageCount = 0;
    for (int index = 0; index < DRAW_COUNT; index++) {
      int sellerId = marketplace.drawPageSellerId(random);
      hotPageCount += sellerId == marketplace.getHotSellerId() ? 1 : 0;
      Tile tile = TileMix.STANDARD.drawTile(marketplace, random, sellerId);
      counts.merge(tile.type(), 1, Integer::sum);
      dayCounts
          .computeIfAbsent(tile.type(), _ -> new HashSet<>())
          .add(tile.lastDay() - tile.firstDay() + 1);
      endpointDays.add(tile.firstDay());
      endpointDays.add(tile.lastDay());
    }
    assertShare(hotPageCount, 30);
    assertShare(counts.get(TileType.SELLER_SERIES), 60);
    assertShare(counts.get(TileType.SELLER_TOTAL), 20);
    assertShare(counts.get(TileType.TEN_SELLERS), 4);
    assertShare(
        counts.get(TileType.MARKETPLACE_SERIES) + counts.get(TileType.MARKETPLACE_TOTAL), 15);
    assertShare(counts.get(TileType.TOP_SELLERS), 1);
    assertThat(dayCounts.get(TileType.SELLER_SERIES)).containsExactly(30);
    assertThat(dayCounts.get(TileType.SELLER_TOTAL)).hasSize(365).contains(1, 365);
    assertThat(dayCounts.get(TileType.MARKETPLACE_TOTAL)).hasSize(90).contains(1, 90);
    assertThat(dayCounts.get(TileType.TOP_SELLERS)).hasSize(30).contains(1, 30);
    assertThat(endpointDays)
        .hasSize(400)
        .contains(marketplace.getFirstDay(), marketplace.getLastDay());
  }

  private static void assertShare(int count, double expectedPercent) {
    assertThat(100.0 * count / DRAW_COUNT).isCloseTo(expectedPercent, withinPercentage(6));
  }
}
