package io.snaproll.access;

import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated sender of a request, whatever its protocol. A seller, and only a seller, has a
 * filter, so no token can describe a seller that reads every row.
 */
public record Caller(AccessRole role, String subject, @Nullable RowFilter filter) {
  public static final String DEFAULT_SUBJECT = "default";

  /** The length is OpenID Connect's limit. */
  private static final Pattern SUBJECT = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,255}");

  /** Every caller of a node that has no secret. */
  public static final Caller LOCAL = new Caller(AccessRole.ADMIN, DEFAULT_SUBJECT, null);

  public Caller {
    if (!SUBJECT.matcher(subject).matches()) {
      throw new IllegalArgumentException(
          "subject %s must have 1 to 255 characters, and no control character"
              .formatted(ValueText.quote(subject)));
    }
    if ((role == AccessRole.SELLER) != (filter != null)) {
      throw new IllegalArgumentException(
          filter == null
              ? "role seller needs a filter, such as seller_id=42"
              : "filter %s needs role seller, not %s".formatted(filter, role.wireName()));
    }
  }

  public boolean hasPermission(Permission permission) {
    return role.grants(permission);
  }

  /** Throws FORBIDDEN unless the role grants {@code permission}. */
  public void checkPermission(Permission permission) {
    if (!hasPermission(permission)) {
      throw RequestException.forbidden(
          "role=%s may not %s".formatted(role.wireName(), permission.description));
    }
  }

  /** All tokens of one seller are one principal, so more sessions do not raise its limits. */
  public Principal getPrincipal() {
    // Without a slash, a principal followed by an idempotency key is unambiguous.
    return new Principal(
        role, filter == null ? subject.replace("%", "%25").replace("/", "%2F") : filter.toString());
  }
}
