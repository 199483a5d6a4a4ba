package io.snaproll.tool.cli;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.access.Secrets;
import io.snaproll.access.Tokens;
import io.snaproll.lake.Lake;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "token", description = "Prints a bearer token.")
@SuppressWarnings("NullAway.Init")
final class TokenCommand extends BaseCommand {
  private static final Duration MAX_TTL = Duration.ofDays(3_660);

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      required = true,
      description = "The nodes' secret file.")
  private Path secretFile;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      required = true,
      description = "admin, writer, analyst, seller or metrics.")
  private AccessRole role;

  @Option(
      names = "--filter",
      paramLabel = "COLUMN=VALUE",
      description = "The rows that a seller may read, such as seller_id=42.")
  private @Nullable String filterText;

  @Option(names = "--ttl", paramLabel = "DURATION", defaultValue = "1h", description = "Lifetime.")
  private Duration ttl;

  @Option(
      names = "--subject",
      paramLabel = "NAME",
      description = "Owner of the token's pins and idempotency keys.")
  private String subject = Caller.DEFAULT_SUBJECT;

  @Option(
      names = "--lake",
      paramLabel = "URI",
      description = "The only lake that accepts the token. Default: any with this secret.")
  private @Nullable String lakeUri;

  @Override
  public Integer call() throws IOException {
    if (ttl.isZero() || ttl.compareTo(MAX_TTL) > 0) {
      throw new IllegalArgumentException(
          "--ttl %dms must be from 1ms to %dd".formatted(ttl.toMillis(), MAX_TTL.toDays()));
    }
    Caller caller =
        new Caller(role, subject, filterText == null ? null : RowFilter.parse(filterText));
    Tokens tokens = new Tokens(Secrets.read(secretFile));
    String lakeId =
        lakeUri == null ? null : Lake.open(ObjectStores.open(lakeUri)).config().lakeId();
    // A JWT counts whole seconds, so the lifetime is rounded up.
    Instant expiryTime = Instant.now().plus(ttl).plusMillis(999).truncatedTo(ChronoUnit.SECONDS);
    getOut().println(tokens.issue(caller, lakeId, expiryTime));
    return 0;
  }
}
