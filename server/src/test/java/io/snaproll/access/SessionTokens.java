package io.snaproll.access;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Prints the tokens of sellers 0, 1, and so on for {@code bin/bench-access}, one a line. The
 * arguments are the secret file and the seller count.
 */
final class SessionTokens {
  void main(String[] arguments) throws IOException {
    Tokens tokens = new Tokens(Secrets.read(Path.of(arguments[0])));
    Instant expiryTime = Instant.now().plus(Duration.ofHours(1));
    for (int sellerId = 0; sellerId < Integer.parseInt(arguments[1]); sellerId++) {
      RowFilter filter = RowFilter.parse("seller_id=" + sellerId);
      Caller caller = new Caller(AccessRole.SELLER, "session-" + sellerId, filter);
      System.out.println(tokens.issue(caller, null, expiryTime));
    }
  }
}
