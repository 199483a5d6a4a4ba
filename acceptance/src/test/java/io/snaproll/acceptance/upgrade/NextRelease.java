package io.snaproll.acceptance.upgrade;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * The release to which a test upgrades, with the highest feature level that it supports.
 *
 * @param script its {@code bin/snaproll}
 */
record NextRelease(Path script, int featureLevel) {
  private static final String RANGE_CLASS = "io/snaproll/lake/FeatureLevelRange";
  private static final Pattern MAX_LEVEL = Pattern.compile("(SUPPORTED = .*, )(\\d+)");

  /** Copies this build, whose jars must exist, with support for one more level. */
  static NextRelease build(Path directory) throws IOException {
    Path server = Launcher.ROOT_DIRECTORY.resolve("server");
    Matcher source =
        MAX_LEVEL.matcher(
            Files.readString(server.resolve("src/main/java/" + RANGE_CLASS + ".java")));
    assertThat(source.find()).isTrue();
    int featureLevel = Integer.parseInt(source.group(2)) + 1;
    Path libexec = Files.createDirectories(directory.resolve("libexec"));
    Path sourceFile =
        Files.writeString(
            directory.resolve("FeatureLevelRange.java"), source.replaceFirst("$1" + featureLevel));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    directory.toString(),
                    sourceFile.toString()))
        .isZero();

    Files.createSymbolicLink(libexec.resolve("lib"), server.resolve("target/lib"));
    Path jar =
        Files.copy(
            server.resolve("target/snaproll-server.jar"), libexec.resolve("snaproll-server.jar"));
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      String name = RANGE_CLASS + ".class";
      Files.copy(directory.resolve(name), entries.getPath(name), REPLACE_EXISTING);
    }
    Path bin = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("snaproll", "find-jdk")) {
      Files.copy(Launcher.SCRIPT.resolveSibling(name), bin.resolve(name), COPY_ATTRIBUTES);
    }
    return new NextRelease(bin.resolve("snaproll"), featureLevel);
  }
}
