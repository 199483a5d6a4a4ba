package io.snaproll.ingest.source.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.network.SSLMode;
import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the binlog cannot show is refused with its remedy, and the URL's protection is applied. */
final class MySqlRequirementsTest extends SharedServerTest {
  private static final String CASCADE =
      "ALTER TABLE orders ADD FOREIGN KEY (cents) REFERENCES prices (cents) ON DELETE CASCADE ON"
          + " UPDATE SET NULL";
  private static final String PRICES =
      "CREATE TABLE prices (cents BIGINT PRIMARY KEY); INSERT INTO prices VALUES (10), (20), (30)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '^',
      textBlock =
          """
          gtid_mode=ON ~ SET GLOBAL gtid_mode = ON_PERMISSIVE ~ SET GLOBAL gtid_mode = ON
          binlog_format=ROW ~ SET GLOBAL binlog_format = MIXED ~ SET GLOBAL binlog_format = ROW
          binlog_row_image=FULL ~ SET GLOBAL binlog_row_image = NOBLOB ~ SET GLOBAL binlog_row_image = FULL
          binlog_row_metadata=FULL ~ SET GLOBAL binlog_row_metadata = MINIMAL ~ SET GLOBAL binlog_row_metadata = FULL
          binlog_row_value_options='' ~ SET GLOBAL binlog_row_value_options = PARTIAL_JSON ~ SET GLOBAL binlog_row_value_options = ''
          binlog_order_commits=ON ~ SET GLOBAL binlog_order_commits = OFF ~ SET GLOBAL binlog_order_commits = ON
          GRANT REPLICATION SLAVE ON *.* TO 'reader'@'%' ~ REVOKE REPLICATION SLAVE ON *.* FROM reader ~ GRANT REPLICATION SLAVE ON *.* TO reader
          GRANT REPLICATION CLIENT ~ REVOKE REPLICATION CLIENT ON *.* FROM reader ~ GRANT REPLICATION CLIENT ON *.* TO reader
          GRANT SHOW_ROUTINE, TRIGGER ON *.* ~ REVOKE TRIGGER ON *.* FROM reader ~ GRANT TRIGGER ON *.* TO reader
          GRANT SHOW_ROUTINE, TRIGGER ON *.* ~ REVOKE SHOW_ROUTINE ON *.* FROM reader ~ CREATE ROLE r; GRANT SHOW_ROUTINE ON *.* TO r; GRANT r TO reader; SET DEFAULT ROLE r TO reader
          GRANT SHOW_ROUTINE, TRIGGER ON *.* ~ SET GLOBAL partial_revokes = ON; REVOKE TRIGGER ON shop.* FROM reader ~ GRANT TRIGGER ON shop.* TO reader; SET GLOBAL partial_revokes = OFF
          GRANT SELECT ON `shop`.`orders` ~ REVOKE SELECT ON shop.* FROM reader ~ GRANT SELECT ON shop.* TO reader
          ENGINE=InnoDB ~ ALTER TABLE orders ENGINE=MyISAM ~ ALTER TABLE orders ENGINE=InnoDB
          no table orders ~ RENAME TABLE orders TO t ~ RENAME TABLE t TO orders
          is a view ~ RENAME TABLE orders TO t; CREATE VIEW orders AS TABLE t ~ DROP VIEW orders; RENAME TABLE t TO orders
          primary key ~ ALTER TABLE orders DROP PRIMARY KEY, ADD UNIQUE (id) ~ ALTER TABLE orders ADD PRIMARY KEY (id)
          make it STORED ~ ALTER TABLE orders DROP cents, ADD cents INT AS (id) ~ ALTER TABLE orders DROP cents, ADD cents INT
          """)
  void refusesUntilCorrected(String expectedRemedy, String fault, String correction)
      throws Exception {
    Follower follower = followOrders("");
    server.executeSql(fault);
    try {
      assertRefused(follower, expectedRemedy);
    } finally {
      server.executeSql(correction);
    }
    assertThat(follower.copyTable().listRows()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "VARCHAR(5) COLLATE utf8mb4_0900_ai_ci, CHAR(5), trailing spaces",
    "VARCHAR(5) CHARSET cp932, VARCHAR, two keys",
    "'ENUM(\"a\", \"\")', VARCHAR, empty or repeated label",
    "'SET(\"\", \"a\")', VARCHAR, empty or repeated label",
    "VARCHAR(5) CHARSET gb18030, VARCHAR, CHARACTER SET gb18030"
  })
  void refusesKey(String sourceType, String lakeType, String expectedCause) throws Exception {
    server.executeSql("CREATE TABLE t (k %s PRIMARY KEY)".formatted(sourceType));
    assertRefused(
        new Follower(server, "t", "k %s NOT NULL PRIMARY KEY".formatted(lakeType)), expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "--binlog-ignore-db=other, binlog-ignore-db",
    "--log-replica-updates=OFF, log_replica_updates=ON"
  })
  void refusesServerOptionAtEachConnect(String option, String expectedRemedy) throws Exception {
    Follower follower = followOrders("");
    server.restartServer(option);
    try {
      assertRefused(follower, expectedRemedy);
      follower.assertStreamStops(expectedRemedy);
    } finally {
      server.restartServer();
    }
  }

  @Test
  void followsOnlyLoggedCascades() throws Exception {
    Follower beforeKey = followOrders("");
    server.executeSql(PRICES + "; " + CASCADE);
    Follower afterKey = new Follower(server, "orders", COLUMNS).copyTable();
    server.executeSql(
        "DELETE FROM prices WHERE cents = 10; UPDATE prices SET cents = 21 WHERE cents = 20");
    assertThat(beforeKey.assertStreamEqualsCopy()).containsExactly("2|", "3|30");

    server.restartServer("--innodb-native-foreign-keys=ON");
    try {
      assertRefused(new Follower(server, "orders", COLUMNS), "innodb_native_foreign_keys=OFF");
      server.executeSql("DELETE FROM prices");
    } finally {
      server.restartServer();
    }
    beforeKey.assertStreamStops("innodb_native_foreign_keys=OFF");
    afterKey.assertStreamStops("innodb_native_foreign_keys=OFF");
  }

  /** The server selects the authentication method of each missing user at random. */
  @Test
  void missingUserIsDeniedAccess() {
    for (int i = 0; i < 20; i++) {
      var settings =
          new ConnectionSettings(server.createSettings("").url(), "absent" + i, "secret");
      try (MySqlClient client = new MySqlClient(new MySqlUrl(settings))) {
        assertThatThrownBy(client::openConnection)
            .hasMessageContaining("Access denied for user 'absent" + i);
      }
    }
  }

  @Test
  void protectsEveryConnectionAsUrlAsks(@TempDir Path directory) throws Exception {
    Follower follower = followOrders("");
    String trustStore =
        "&trustCertificateKeyStoreUrl="
            + writeTrustStore(directory).toUri()
            + "&trustCertificateKeyStorePassword=secret";
    // FLUSH PRIVILEGES empties the password cache, which forces the full authentication.
    server.executeSql("FLUSH PRIVILEGES");
    assertConnectFails(follower, "useSSL=false&allowPublicKeyRetrieval=false", "needs TLS");
    follower.connection = server.createSettings("sslMode=DISABLED&serverTimezone=Asia/Tokyo");
    follower.assertStreamEqualsCopy();

    server.executeSql(
        "ALTER USER reader REQUIRE SSL; FLUSH PRIVILEGES; DELETE FROM orders WHERE id = 1");
    assertConnectFails(follower, "sslMode=DISABLED", "Access denied");
    assertConnectFails(follower, "sslMode=VERIFY_CA", "certification path");
    assertConnectFails(follower, "verifyServerCertificate=true", "certification path");
    assertConnectFails(follower, "sslMode=VERIFY_CA", "trustCertificateKeyStoreUrl");
    assertConnectFails(follower, "sslMode=VERIFY_IDENTITY" + trustStore, "subject alternative");
    follower.connection = server.createSettings("sslMode=VERIFY_CA" + trustStore);
    assertThat(follower.assertStreamEqualsCopy()).hasSize(2);

    server.executeSql("ALTER USER reader REQUIRE NONE");
    server.restartServer("--tls-version=");
    try {
      assertConnectFails(follower, "sslMode=REQUIRED", "does not offer TLS");
      follower.connection = server.createSettings("");
      follower.assertStreamEqualsCopy();
    } finally {
      server.restartServer();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "db.invalid/shop, VERIFY_IDENTITY",
    "db.invalid/shop?useSSL=true&requireSSL=true, VERIFY_IDENTITY",
    "db.invalid/shop?trustCertificateKeyStoreUrl=file:/ca.jks, VERIFY_CA",
    "db.invalid/shop?verifyServerCertificate=false, PREFERRED",
    "db.invalid/shop?sslMode=REQUIRED, REQUIRED",
    "localhost/shop, PREFERRED",
    "[::1]:3306/shop, PREFERRED"
  })
  void authenticatesARemoteServerUnlessUrlSaysOtherwise(String location, SSLMode expected) {
    var settings = new ConnectionSettings("jdbc:mysql://" + location, "", "");

    assertThat(new MySqlUrl(settings).getSslMode()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {
        "jdbc:mysql://a,b/shop?password=secret ~ one host",
        "jdbc:mysql://user:secret@a/shop ~ one host",
        "jdbc:mysql://a:secret/shop ~ invalid port",
        "jdbc:mysql://a/shop?sslmode=secret ~ unsupported property sslmode",
        "jdbc:mysql://a/shop?sslMode=ON&password=secret ~ VERIFY_IDENTITY"
      })
  void refusesUrlWithoutQuotingIt(String url, String expectedCause) {
    assertThatThrownBy(() -> new MySqlUrl(new ConnectionSettings(url, "", "")))
        .hasMessageContaining(expectedCause)
        .hasMessageNotContaining("secret");
  }

  private Path writeTrustStore(Path directory) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    Path file = directory.resolve("trust.p12");
    try (InputStream input = Files.newInputStream(server.getDataDirectory().resolve("ca.pem"));
        OutputStream output = Files.newOutputStream(file)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      store.store(output, "secret".toCharArray());
    }
    return file;
  }

  private void assertConnectFails(Follower follower, String properties, String expectedCause) {
    follower.connection = server.createSettings(properties);
    assertThatThrownBy(follower::catchUp)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedCause);
  }

  private static void assertRefused(Follower follower, String expectedRemedy) {
    assertThatThrownBy(follower::copyTable)
        .isInstanceOf(SourceStoppedException.class)
        .hasMessageContaining(expectedRemedy);
  }
}
