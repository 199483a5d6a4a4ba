package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.snaproll.schema.SourceDeclaration.Database;
import io.snaproll.schema.SourceDeclaration.MappedTable;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles the CREATE SOURCE and DROP SOURCE statements of a script. */
final class SourceCompiler {
  private static final int MAX_SOURCE_COUNT = 16;
  private static final String POLICY_OPTION = "dropped_partitions";

  private final int schemaVersion;
  private final Function<String, Table> tablesByName;
  private final List<SourceDeclaration> sources;

  SourceCompiler(
      int schemaVersion, List<SourceDeclaration> sources, Function<String, Table> tablesByName) {
    this.schemaVersion = schemaVersion;
    this.sources = new ArrayList<>(sources);
    this.tablesByName = tablesByName;
  }

  List<SourceDeclaration> listSources() {
    return List.copyOf(sources);
  }

  /** Returns the source that writes a table, or null. */
  @Nullable SourceDeclaration findWriter(Table table) {
    return sources.stream()
        .filter(source -> source.listTableIds().contains(table.id()))
        .findAny()
        .orElse(null);
  }

  /** Returns false, and reads nothing, if the statement is of another kind. */
  boolean tryCompileStatement(DdlReader reader) {
    if (reader.tokens.acceptAll("create", "source")) {
      if (reader.tokens.acceptAll("if", "not", "exists")
          && findSource(reader.tokens.peek().text()).isPresent()) {
        return true;
      }
      sources.add(compileSource(reader));
    } else if (reader.tokens.acceptAll("drop", "source")) {
      boolean skipsMissing = reader.tokens.acceptAll("if", "exists");
      String name = reader.readName();
      if (!sources.removeIf(source -> source.name().equalsIgnoreCase(name)) && !skipsMissing) {
        throw new SchemaException("source " + name + " does not exist");
      }
    } else {
      return false;
    }
    reader.tokens.expectEnd();
    return true;
  }

  private SourceDeclaration compileSource(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    String name = reader.readName();
    if (findSource(name).isPresent()) {
      throw new SchemaException("source " + name + " already exists");
    }
    if (sources.size() == MAX_SOURCE_COUNT) {
      throw new SchemaException("a lake has at most " + MAX_SOURCE_COUNT + " sources");
    }
    tokens.expect("from");
    Database database = tokens.peek().is("mysql") ? Database.MYSQL : Database.POSTGRES;
    if (!tokens.accept("mysql") && !tokens.accept("postgres")) {
      throw tokens.createError("POSTGRES or MYSQL");
    }
    tokens.expect("connection");
    String connectionName = reader.readName();
    tokens.expect("for");
    tokens.expect("tables");
    tokens.expect("(");
    List<MappedTable> tables = new ArrayList<>();
    do {
      tables.add(compileMapping(reader, database, tables));
    } while (tokens.accept(","));
    tokens.expect(")");
    String policyName = reader.readOptions(POLICY_OPTION).getOrDefault(POLICY_OPTION, "stop");
    DroppedPartitionPolicy policy =
        Enums.getIfPresent(DroppedPartitionPolicy.class, Ascii.toUpperCase(policyName)).orNull();
    if (policy == null) {
      throw new SchemaException(
          "%s=%s must be 'stop', 'keep' or 'resync'"
              .formatted(POLICY_OPTION, ValueText.quote(policyName)));
    }
    return new SourceDeclaration(
        name, schemaVersion, database, connectionName, List.copyOf(tables), policy);
  }

  private MappedTable compileMapping(
      DdlReader reader, Database database, List<MappedTable> earlierTables) {
    TokenReader tokens = reader.tokens;
    String firstName = readDatabaseName(tokens, database);
    boolean isQualified = tokens.accept(".");
    String tableName = isQualified ? readDatabaseName(tokens, database) : firstName;
    Table table = tablesByName.apply(tokens.accept("as") ? reader.readName() : tableName);
    MappedTable mapping = new MappedTable(isQualified ? firstName : "", tableName, table.id());
    Column version = table.columns().get(table.versionColumnIndex());
    if (!version.type().equals(ColumnType.BIGINT)) {
      throw new SchemaException(
          "version_column %s of table %s is %s; a source needs a BIGINT, which the node fills"
              .formatted(version.name(), table, version.type()));
    }
    SourceDeclaration source = findWriter(table);
    if (source != null) {
      throw new SchemaException(
          "table %s already follows source %s".formatted(table, source.name()));
    }
    for (MappedTable earlier : earlierTables) {
      if (earlier.tableId() == table.id()
          || (earlier.schemaName().equals(mapping.schemaName())
              && earlier.tableName().equals(tableName))) {
        throw new SchemaException(
            "%s AS %s repeats a table of FOR TABLES".formatted(tableName, table));
      }
    }
    return mapping;
  }

  /** PostgreSQL folds a name without quotes to lower case, and MySQL keeps its case. */
  private static String readDatabaseName(TokenReader tokens, Database database) {
    Token token = tokens.peek();
    String name = tokens.readName();
    return database == Database.MYSQL && token.kind() != Token.Kind.QUOTED_NAME
        ? tokens.getSourceFrom(token).toString()
        : name;
  }

  private Optional<SourceDeclaration> findSource(String name) {
    return sources.stream().filter(source -> source.name().equalsIgnoreCase(name)).findFirst();
  }
}
