package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import com.google.common.io.Resources;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Currency;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;

/**
 * The dashboard's static files: {@code index.html} at {@code /}, and the files that it names. Those
 * are under a hash of their content, so a browser may cache them forever and never combines the
 * modules of two versions. None holds data of the lake.
 */
final class DashboardPages {
  private static final String CHART_FILE_NAME = "chart.umd.min.js";
  private static final String CHART_DIRECTORY = "/META-INF/resources/webjars/chart.js/4.5.1/dist/";
  private static final Pattern FILE_REFERENCE = Pattern.compile("\\$FILES/([\\w.-]+)");
  private static final int HASH_LENGTH = 16;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";
  private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private DashboardPages() {}

  /** Returns thread-safe handlers by path. */
  static Map<String, Function<HttpRequest, ApiResponse>> loadPages(String lakeId) {
    String template = new String(readFile("index.html"), UTF_8);
    Map<String, byte[]> contentsByName = new TreeMap<>();
    FILE_REFERENCE
        .matcher(template)
        .results()
        .forEach(match -> contentsByName.put(match.group(1), readFile(match.group(1))));
    Hasher hasher = Hashing.sha256().newHasher();
    contentsByName.values().forEach(hasher::putBytes);
    String directory = "dashboard/" + formatHash(hasher);

    Map<String, Function<HttpRequest, ApiResponse>> pagesByPath = new HashMap<>();
    contentsByName.forEach(
        (name, content) ->
            pagesByPath.put(
                "/" + directory + "/" + name,
                createPage(name, content, "public, max-age=31536000, immutable")));
    String index =
        template
            .replace("$FILES", directory)
            .replace("$LAKE_KEY", formatHash(Hashing.sha256().newHasher().putString(lakeId, UTF_8)))
            .replace("$MINOR_UNIT_DIGITS", formatMinorUnitDigits());
    pagesByPath.put("/", createPage("index.html", index.getBytes(UTF_8), "no-cache"));
    return pagesByPath;
  }

  private static Function<HttpRequest, ApiResponse> createPage(
      String name, byte[] content, String cacheControl) {
    String contentType =
        requireNonNull(CONTENT_TYPES_BY_EXTENSION.get(Files.getFileExtension(name)), name);
    byte[] compressed = compress(content);
    return request -> {
      boolean acceptsGzip =
          request.headers().containsValue(HttpHeaderNames.ACCEPT_ENCODING, "gzip", true);
      // All responses share the content, so they take nothing from the request budget.
      ApiResponse response =
          new ApiResponse(
                  HttpResponseStatus.OK,
                  "",
                  Unpooled.wrappedBuffer(acceptsGzip ? compressed : content),
                  null)
              .withHeader("content-type", contentType)
              .withHeader("cache-control", cacheControl)
              .withHeader("vary", "accept-encoding")
              .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
              .withHeader("x-content-type-options", "nosniff")
              .withHeader("referrer-policy", "same-origin");
      return acceptsGzip ? response.withHeader("content-encoding", "gzip") : response;
    };
  }

  /** Returns the ISO 4217 minor units, such as {@code JPY0 KWD3 USD2}. */
  private static String formatMinorUnitDigits() {
    return Currency.availableCurrencies()
        .filter(currency -> currency.getDefaultFractionDigits() >= 0)
        .map(currency -> currency.getCurrencyCode() + currency.getDefaultFractionDigits())
        .sorted()
        .collect(Collectors.joining(" "));
  }

  private static String formatHash(Hasher hasher) {
    return hasher.hash().toString().substring(0, HASH_LENGTH);
  }

  private static byte[] readFile(String name) {
    String directory = name.equals(CHART_FILE_NAME) ? CHART_DIRECTORY : "/dashboard/";
    try {
      return Resources.toByteArray(Resources.getResource(DashboardPages.class, directory + name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] compress(byte[] content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
