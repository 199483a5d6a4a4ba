package io.snaproll.access;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.snaproll.schema.ValueText;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which claims of a token describe its {@link Caller}. A claim's name is looked up whole, and
 * otherwise as a path with dots. Immutable.
 *
 * @param rolesByValue if it is empty, the claim has the names of the roles themselves
 * @param filterColumn unless it is null, the filter's claim has only the value, and any role but
 *     the seller ignores it
 */
public record ClaimMapping(
    String roleClaim,
    Map<String, AccessRole> rolesByValue,
    String filterClaim,
    @Nullable String filterColumn,
    String subjectClaim) {
  public static final ClaimMapping DEFAULT =
      new ClaimMapping("role", Map.of(), "filter", null, "sub");

  /** OAuth separates their values by spaces. In any other claim a space is part of a name. */
  private static final Set<String> SCOPE_CLAIMS = Set.of("scope", "scp");

  /** Throws an IllegalArgumentException unless the claims describe exactly one caller. */
  Caller readCaller(Map<String, Object> claims) {
    AccessRole role = readRole(findClaim(claims, roleClaim));
    String subject = readText(claims, subjectClaim);
    String filter =
        filterColumn == null || role == AccessRole.SELLER ? readText(claims, filterClaim) : null;
    checkArgument(
        filter != null || role != AccessRole.SELLER,
        "role seller needs a filter in the claim %s",
        filterClaim);
    if (filter != null && filterColumn != null) {
      filter = filterColumn + "=" + filter;
    }
    return new Caller(
        role,
        Objects.requireNonNullElse(subject, Caller.DEFAULT_SUBJECT),
        filter == null ? null : RowFilter.parse(filter));
  }

  /** A provider also lists groups that mean nothing here. */
  private AccessRole readRole(@Nullable Object claim) {
    List<?> values =
        switch (claim) {
          case List<?> list -> list;
          case String text when SCOPE_CLAIMS.contains(roleClaim) ->
              Splitter.on(' ').splitToList(text);
          case String text -> List.of(text);
          case null, default -> List.of();
        };
    List<AccessRole> roles =
        Arrays.stream(AccessRole.values())
            .filter(role -> values.stream().anyMatch(value -> namesRole(value, role)))
            .toList();
    String text = roleClaim + "=" + claim;
    checkArgument(!roles.isEmpty(), "%s names no known role", ValueText.quote(text));
    checkArgument(roles.size() == 1, "%s names several roles", ValueText.quote(text));
    return roles.getFirst();
  }

  private boolean namesRole(@Nullable Object value, AccessRole role) {
    return value instanceof String text
        && (rolesByValue.isEmpty() ? text.equals(role.wireName()) : rolesByValue.get(text) == role);
  }

  private static @Nullable String readText(Map<String, Object> claims, String name) {
    Object claim = findClaim(claims, name);
    Object value = claim instanceof List<?> list && list.size() == 1 ? list.getFirst() : claim;
    checkArgument(
        value == null || value instanceof String || value instanceof Long,
        "the claim %s must be one string or an integer",
        name);
    return Objects.toString(value, null);
  }

  private static @Nullable Object findClaim(Map<?, ?> claims, String name) {
    if (claims.containsKey(name)) {
      return claims.get(name);
    }
    for (int index = name.indexOf('.'); index >= 0; index = name.indexOf('.', index + 1)) {
      if (claims.get(name.substring(0, index)) instanceof Map<?, ?> nested) {
        return findClaim(nested, name.substring(index + 1));
      }
    }
    return null;
  }
}
