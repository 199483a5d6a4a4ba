package io.snaproll.ingest.source.mysql;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The server's character sets by collation id, each loaded at its first use. Not thread-safe. */
final class CharacterSets {
  static final int BINARY_COLLATION_ID = 63;

  private record Definition(String name, int maxCharacterBytes) {}

  private final MySqlClient client;
  private final Map<Integer, Definition> definitionsByCollationId = new HashMap<>();
  private final Map<String, CharacterSet> loadedSets = new HashMap<>();

  CharacterSets(MySqlClient client, MySqlConnection connection) throws IOException {
    this.client = client;
    for (List<String> row :
        connection.queryRows(
            "SELECT id, character_set_name, maxlen FROM information_schema.collations"
                + " JOIN information_schema.character_sets USING (character_set_name)")) {
      definitionsByCollationId.put(
          Integer.valueOf(row.get(0)), new Definition(row.get(1), Integer.parseInt(row.get(2))));
    }
  }

  /** Returns the sets in which a client can send statements, except swe7. */
  List<CharacterSet> listAsciiSupersets() throws IOException {
    Set<CharacterSet> sets = new LinkedHashSet<>();
    for (int collationId : definitionsByCollationId.keySet()) {
      sets.add(getByCollation(collationId));
    }
    return sets.stream().filter(CharacterSet::isAsciiSuperset).toList();
  }

  CharacterSet getByCollation(int collationId) throws IOException {
    Definition definition =
        definitionsByCollationId.getOrDefault(
            collationId, new Definition("of collation " + collationId, Integer.MAX_VALUE));
    CharacterSet characterSet = loadedSets.get(definition.name());
    if (characterSet == null) {
      characterSet = CharacterSet.load(client, definition.name(), definition.maxCharacterBytes());
      loadedSets.put(definition.name(), characterSet);
    }
    return characterSet;
  }
}
