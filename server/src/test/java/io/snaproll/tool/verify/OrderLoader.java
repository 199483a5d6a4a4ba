package io.snaproll.tool.verify;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Loads the orders on which journal/verify.md times {@code verify}: random UUID keys, 12% of the
 * events amendments, 60,000 sellers, 30 days and 4 currencies. The arguments are a node's URL, the
 * event count, and {@code zipf} for the sellers and currencies of the standard workload or {@code
 * uniform} for far more groups. It needs only the JDK, so {@code java} runs this file.
 */
final class OrderLoader {
  private static final int REQUEST_EVENT_COUNT = 100_000;
  private static final int SELLER_COUNT = 60_000;
  private static final long START_SECONDS = Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();
  private static final List<String> CURRENCIES = List.of("USD", "EUR", "GBP", "JPY");

  private final SplittableRandom random = new SplittableRandom();
  private final long keySeed = random.nextLong();
  private long orderCount;
  private long eventCount;

  void main(String[] arguments) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      while (eventCount < Long.parseLong(arguments[1])) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(arguments[0] + "/v1/tables/orders/events"))
                .header("Content-Type", "text/csv")
                .POST(
                    HttpRequest.BodyPublishers.ofString(formatRequest(arguments[2].equals("zipf"))))
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        while (response.statusCode() == 429) {
          Thread.sleep(100);
          response = client.send(request, HttpResponse.BodyHandlers.ofString());
        }
        if (response.statusCode() != 200) {
          throw new IOException(response.body());
        }
      }
    }
  }

  private String formatRequest(boolean isSkewed) {
    StringBuilder csv =
        new StringBuilder(
            "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n");
    for (int i = 0; i < REQUEST_EVENT_COUNT; i++) {
      boolean isAmendment = orderCount > 0 && random.nextInt(100) < 12;
      long orderIndex = isAmendment ? random.nextLong(orderCount) : orderCount++;
      SplittableRandom order = new SplittableRandom(keySeed + orderIndex);
      csv.append(new UUID(order.nextLong(), order.nextLong()));
      eventCount++;
      csv.append(',').append(eventCount);
      int sellerId =
          isSkewed ? (int) Math.pow(SELLER_COUNT, order.nextDouble()) : order.nextInt(SELLER_COUNT);
      boolean isMainCurrency = order.nextInt(100) < (isSkewed ? 95 : 50);
      csv.append(',').append(sellerId);
      csv.append(',').append(Instant.ofEpochSecond(START_SECONDS + order.nextInt(30 * 86_400)));
      csv.append(',').append(CURRENCIES.get(isMainCurrency ? sellerId % 4 : order.nextInt(4)));
      csv.append(isAmendment && random.nextInt(5) == 0 ? ",cancelled," : ",placed,");
      csv.append(order.nextInt(100, 50_000));
      csv.append(',').append(isAmendment ? random.nextInt(100) : 0).append('\n');
    }
    return csv.toString();
  }
}
