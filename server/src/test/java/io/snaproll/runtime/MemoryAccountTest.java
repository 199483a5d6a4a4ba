package io.snaproll.runtime;

import static io.snaproll.runtime.MemoryPool.QUERIES;
import static io.snaproll.runtime.MemoryPool.ROLLUPS;
import static io.snaproll.runtime.MemoryPool.SELLER_QUERIES;
import static io.snaproll.runtime.MemoryPool.WRITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.MemoryAccount.Reservation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class MemoryAccountTest {
  private static final long HEAP_BYTES = 64_000;

  private final MemoryAccount account = new MemoryAccount(HEAP_BYTES);

  @Test
  void allPoolsTogetherStayWithinTheHeap() {
    for (MemoryPool pool : MemoryPool.values()) {
      fillPool(pool);
      assertThat(account.getReservedBytes(pool)).isPositive();
    }
    assertThat(Arrays.stream(MemoryPool.values()).mapToLong(account::getReservedBytes).sum())
        .isEqualTo(HEAP_BYTES * 7 / 10);
  }

  @Test
  void writersAndSellersKeepTheirSharesWhenRollupsExceedTheirLimit() {
    fillPool(QUERIES);
    account.openReservation(ROLLUPS, "shards").setSizeBytes(HEAP_BYTES);

    assertThat(account.getAvailableBytes(WRITES)).isEqualTo(HEAP_BYTES / 8);
    assertThat(account.getAvailableBytes(SELLER_QUERIES)).isEqualTo(HEAP_BYTES / 64);
    assertThat(account.getAvailableBytes(QUERIES)).isNegative();
  }

  @Test
  void anOwnerWithManyReservationsLeavesMemoryForOthers() {
    Reservation first = reserveAll(QUERIES, "analyst");

    assertThat(reserveAll(QUERIES, "analyst").getSizeBytes()).isZero();
    assertThat(reserveAll(QUERIES, "other").getSizeBytes()).isEqualTo(first.getSizeBytes() / 4);
  }

  @Test
  void aRefusalTellsWhetherARetryCanSucceed() {
    Reservation first = reserveAll(WRITES, "writer");
    Reservation second = account.openReservation(WRITES, "writer");
    long maxBytes = second.getMaxSizeBytes();

    assertThat(catchThrowableOfType(RequestException.class, () -> second.reserve(maxBytes)).code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(
            catchThrowableOfType(RequestException.class, () -> second.reserve(maxBytes + 1)).code())
        .isEqualTo(ErrorCode.TOO_LARGE);
    first.close();
    assertThat(first.tryReserve(1)).isFalse();
    assertThat(second.tryReserve(maxBytes)).isTrue();
  }

  private void fillPool(MemoryPool pool) {
    for (int owner = 0; owner < 30; owner++) {
      reserveAll(pool, owner);
    }
  }

  private Reservation reserveAll(MemoryPool pool, Object owner) {
    Reservation reservation = account.openReservation(pool, owner);
    for (long byteCount = Long.highestOneBit(HEAP_BYTES); byteCount > 0; byteCount /= 2) {
      reservation.tryReserve(byteCount);
    }
    return reservation;
  }
}
