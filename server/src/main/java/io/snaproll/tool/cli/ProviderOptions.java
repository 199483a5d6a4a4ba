package io.snaproll.tool.cli;

import io.snaproll.access.AccessRole;
import io.snaproll.access.ClaimMapping;
import io.snaproll.access.IdentityProvider;
import io.snaproll.access.ProviderKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a node accept the tokens of an identity provider. */
final class ProviderOptions {
  @Option(
      names = "--jwks",
      paramLabel = "FILE_OR_URL",
      description = "An identity provider's public keys, for RS256 and ES256 tokens.")
  private @Nullable String jwks;

  @Option(
      names = "--token-issuer",
      paramLabel = "ISSUER",
      description = "The iss of the provider's tokens.")
  private @Nullable String issuer;

  @Option(
      names = "--token-audience",
      paramLabel = "AUDIENCE",
      description = "A value that the aud of the provider's tokens must have.")
  private @Nullable String audience;

  @Option(
      names = "--role-claim",
      paramLabel = "CLAIM",
      description = "The provider's claim with the role. Default: role.")
  private String roleClaim = ClaimMapping.DEFAULT.roleClaim();

  @Option(
      names = "--role-mapping",
      paramLabel = "VALUE=ROLE",
      description = "The role for a value of that claim. Repeatable.")
  private List<String> roleMappings = new ArrayList<>();

  @Option(
      names = "--filter-claim",
      paramLabel = "CLAIM",
      description = "The provider's claim with a seller's filter. Default: filter.")
  private String filterClaim = ClaimMapping.DEFAULT.filterClaim();

  @Option(
      names = "--filter-column",
      paramLabel = "COLUMN",
      description = "The filter's column, if that claim has only the value.")
  private @Nullable String filterColumn;

  @Option(
      names = "--subject-claim",
      paramLabel = "CLAIM",
      description = "The provider's claim with the subject. Default: sub.")
  private String subjectClaim = ClaimMapping.DEFAULT.subjectClaim();

  /** Returns null without {@code --jwks}. */
  @Nullable IdentityProvider loadProvider() throws IOException {
    ClaimMapping mapping =
        new ClaimMapping(roleClaim, parseRoleMappings(), filterClaim, filterColumn, subjectClaim);
    if (jwks == null
        && issuer == null
        && audience == null
        && mapping.equals(ClaimMapping.DEFAULT)) {
      return null;
    }
    if (jwks == null
        || issuer == null
        || issuer.isEmpty()
        || audience == null
        || audience.isEmpty()) {
      throw new IllegalArgumentException(
          "an identity provider needs all of --jwks, --token-issuer and --token-audience");
    }
    return new IdentityProvider(new ProviderKeys(jwks), issuer, audience, mapping);
  }

  /** Adds the arguments that give a child process the same options. */
  void addArguments(List<String> arguments) {
    if (jwks != null) {
      ListenerOptions.addArgument(arguments, "--jwks", jwks);
      ListenerOptions.addArgument(arguments, "--token-issuer", issuer);
      ListenerOptions.addArgument(arguments, "--token-audience", audience);
      ListenerOptions.addArgument(arguments, "--role-claim", roleClaim);
      ListenerOptions.addArgument(arguments, "--filter-claim", filterClaim);
      ListenerOptions.addArgument(arguments, "--filter-column", filterColumn);
      ListenerOptions.addArgument(arguments, "--subject-claim", subjectClaim);
      roleMappings.forEach(text -> ListenerOptions.addArgument(arguments, "--role-mapping", text));
    }
  }

  /** A value may contain an equals sign, as the name of a directory's group does. */
  private Map<String, AccessRole> parseRoleMappings() {
    Map<String, AccessRole> rolesByValue = new HashMap<>();
    for (String text : roleMappings) {
      int index = text.lastIndexOf('=');
      AccessRole role =
          Arrays.stream(AccessRole.values())
              .filter(candidate -> candidate.wireName().equals(text.substring(index + 1)))
              .findAny()
              .orElse(null);
      if (index < 1 || role == null || rolesByValue.put(text.substring(0, index), role) != null) {
        throw new IllegalArgumentException(
            "--role-mapping '%s' must be a new VALUE, '=', and admin, writer, analyst, seller or metrics"
                .formatted(text));
      }
    }
    return Map.copyOf(rolesByValue);
  }
}
