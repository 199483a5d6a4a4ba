package io.snaproll.acceptance.source;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The transactions of one writer, and the rows that they leave. Both depend only on the writer's id
 * and the transaction's number, so a snapshot's counter says what the writer's rows must be.
 *
 * <p>Keys move on with the counter and old rows are left alone, so that no later transaction
 * repairs a wrong row.
 */
final class WriterModel {
  private static final int ACTIVE_KEY_COUNT = 6;
  private static final int TRANSACTIONS_PER_KEY = 12;
  private static final long KEYS_PER_WRITER = 1_000_000;

  private final int writerId;

  /** The cents of each order. Its item, with the same key, has the opposite amount. */
  private final TreeMap<Long, Long> orders = new TreeMap<>();

  private long transactionCount;

  WriterModel(int writerId) {
    this.writerId = writerId;
  }

  long getTransactionCount() {
    return transactionCount;
  }

  /** Applies the next transaction, and returns its statements. */
  List<String> applyTransaction() {
    transactionCount++;
    SplittableRandom random = new SplittableRandom(transactionCount * 100 + writerId);
    long firstKey = writerId * KEYS_PER_WRITER + transactionCount / TRANSACTIONS_PER_KEY;
    List<String> statements = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      long key = firstKey + random.nextInt(ACTIVE_KEY_COUNT);
      long otherKey = firstKey + random.nextInt(ACTIVE_KEY_COUNT);
      long cents = random.nextLong(-1_000_000_000L, 1_000_000_000L);
      String template;
      if (!orders.containsKey(key)) {
        orders.put(key, cents);
        template = "INSERT INTO TABLE (id, cents) VALUES (%d, SIGN * %d)".formatted(key, cents);
      } else if (random.nextInt(5) == 0) {
        orders.remove(key);
        template = "DELETE FROM TABLE WHERE id = " + key;
      } else if (!orders.containsKey(otherKey)) {
        orders.put(otherKey, orders.remove(key));
        template = "UPDATE TABLE SET id = %d WHERE id = %d".formatted(otherKey, key);
      } else {
        orders.merge(key, cents, Long::sum);
        template = "UPDATE TABLE SET cents = cents + SIGN * %d WHERE id = %d".formatted(cents, key);
      }
      statements.add(template.replace("TABLE", "shop.purchases").replace("SIGN", "1"));
      statements.add(template.replace("TABLE", "shop.items").replace("SIGN", "-1"));
    }
    return statements;
  }

  /** Returns this model or, to go backward, a new one, after {@code targetCount} transactions. */
  WriterModel seek(long targetCount) {
    WriterModel model = targetCount < transactionCount ? new WriterModel(writerId) : this;
    while (model.transactionCount < targetCount) {
      model.applyTransaction();
    }
    return model;
  }

  /** Returns the orders if {@code sign} is 1, and the items if it is -1. */
  Stream<String> formatRows(int sign) {
    return orders.entrySet().stream().map(order -> order.getKey() + "," + sign * order.getValue());
  }
}
