package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A statement in the binlog, with the state of its session that decides how it is parsed.
 *
 * @param bytes the statement in the client's character set, with one character for each byte
 */
record QueryEvent(String database, String bytes, long sqlMode, int clientCollationId) {
  private static final int THREAD_AND_DURATION_BYTES = 8;
  private static final int FLAGS = 0;
  private static final int SQL_MODE = 1;
  private static final int AUTO_INCREMENT = 3;
  private static final int CHARSET = 4;
  private static final int CATALOG = 6;

  static QueryEvent parseEvent(ByteBuffer event) {
    Buffers.skipBytes(event, THREAD_AND_DURATION_BYTES);
    int databaseLength = Buffers.readByte(event);
    Buffers.skipBytes(event, Short.BYTES);
    ByteBuffer status = Buffers.readView(event, Short.toUnsignedInt(event.getShort()));
    long sqlMode = 0;
    int collationId = CharacterSets.BINARY_COLLATION_ID;
    // The server writes these variables first, and the character set last among them.
    while (status.hasRemaining()) {
      switch (Buffers.readByte(status)) {
        case FLAGS, AUTO_INCREMENT -> Buffers.skipBytes(status, Integer.BYTES);
        case SQL_MODE -> sqlMode = status.getLong();
        case CATALOG -> Buffers.skipBytes(status, Buffers.readByte(status));
        case CHARSET -> {
          collationId = Short.toUnsignedInt(status.getShort());
          status.position(status.limit());
        }
        default -> status.position(status.limit());
      }
    }
    String database = Buffers.readString(event, databaseLength);
    event.get();
    String bytes = new String(Buffers.readBytes(event, event.remaining()), ISO_8859_1);
    return new QueryEvent(database, bytes, sqlMode, collationId);
  }

  Tokens tokenize(CharacterSets characterSets) throws IOException {
    if (CharMatcher.ascii().matchesAllOf(bytes)) {
      return Tokens.tokenize(bytes, sqlMode);
    }
    CharacterSet characterSet = characterSets.getByCollation(clientCollationId);
    byte[] encoded = bytes.getBytes(ISO_8859_1);
    // A binary literal may be invalid UTF-8, whose replacement keeps every ASCII character.
    String sql =
        characterSet.isUtf8()
            ? new String(encoded, UTF_8)
            : characterSet.decodeText(encoded, 0, encoded.length);
    if (sql == null) {
      throw new SourceStoppedException(
          "the binlog has a statement that cannot be decoded from character set %s; run DDL with"
                  .formatted(characterSet)
              + " SET NAMES utf8mb4");
    }
    return Tokens.tokenize(sql, sqlMode);
  }

  /**
   * Returns the other well-formed ways to split the statement. The event has the session's state at
   * EXECUTE, but the server parsed a prepared statement under the state at PREPARE.
   */
  List<Tokens> listAlternativeTokens(CharacterSets characterSets, boolean mapsOnlyAsciiNames)
      throws IOException {
    Set<String> texts = new LinkedHashSet<>();
    byte[] encoded = bytes.getBytes(ISO_8859_1);
    if (!CharMatcher.ascii().matchesAllOf(bytes)) {
      for (CharacterSet characterSet : characterSets.listAsciiSupersets()) {
        texts.add(characterSet.decodeStatement(encoded));
      }
    } else if (bytes.contains("\\")) {
      texts.add(bytes);
    }
    if (!mapsOnlyAsciiNames) {
      texts.add(CharacterSet.decodeSwedishStatement(bytes));
    }
    return texts.stream().flatMap(sql -> Tokens.tokenizeInAllModes(sql).stream()).toList();
  }
}
