package io.snaproll.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Iterables;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.JavascriptException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium that reaches only 127.0.0.1. Used by one thread. */
final class Browser implements AutoCloseable {
  record Download(String fileName, String content) {}

  private final Path directory;
  private final ChromeDriver driver;

  /** Skips the calling test unless Chromium and its driver are on the PATH. */
  Browser() {
    // With both paths given, Selenium neither downloads a browser nor reports its use.
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findExecutable("chromedriver"))
            .build();
    ChromeOptions options = new ChromeOptions().setBinary(findExecutable("chromium"));
    directory = Launcher.createRunDirectory("browser");
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--enable-features=BackForwardCache",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-breakpad",
        "--disable-component-update",
        "--disable-sync",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", directory.toString()));
    options.setAcceptInsecureCerts(true);
    driver = new ChromeDriver(service, options);
  }

  /** Replaces the tab with one that has no token and no session. */
  void resetTab() {
    String oldTab = driver.getWindowHandle();
    String newTab = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    driver.switchTo().window(oldTab).close();
    driver.switchTo().window(newTab);
    driver.executeCdpCommand("Emulation.setLocaleOverride", Map.of("locale", "en-US"));
    setViewportWidth(1280);
  }

  /** Opens another visible window, switches to it and returns its handle. */
  String openWindow() {
    return driver.switchTo().newWindow(WindowType.WINDOW).getWindowHandle();
  }

  void switchToWindow(String handle) {
    driver.switchTo().window(handle);
  }

  void setViewportWidth(int widthPixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", widthPixels, "height", 1000, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Limits this tab's downloads; -1 removes the limit. */
  void limitDownloads(int bytesPerSecond) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            false,
            "latency",
            0,
            "downloadThroughput",
            bytesPerSecond,
            "uploadThroughput",
            -1));
  }

  void clearCache() {
    driver.executeCdpCommand("Network.clearBrowserCache", Map.of());
  }

  /** Runs {@code script} in every later document of this tab, before the page's own scripts. */
  void addInitialScript(String script) {
    driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", script));
  }

  void openUrl(String url) {
    driver.get(url);
  }

  void goBack() {
    driver.navigate().back();
  }

  String getUrl() {
    return driver.getCurrentUrl();
  }

  void signIn(String token) {
    waitUntilTextContains("#sign-in", "Access token");
    findElement("#token").clear();
    findElement("#token").sendKeys(token, Keys.ENTER);
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Moves the mouse to a point of an element, as fractions of its width and height. */
  void moveMouse(String selector, double xFraction, double yFraction) {
    WebElement element = findElement(selector);
    Dimension size = element.getSize();
    new Actions(driver)
        .moveToElement(
            element,
            (int) ((xFraction - 0.5) * size.width),
            (int) ((yFraction - 0.5) * size.height))
        .perform();
  }

  void clickMouse() {
    new Actions(driver).click().perform();
  }

  void selectOption(String selectId, String value) {
    findElement("#%s option[value='%s']".formatted(selectId, value)).click();
  }

  Object runScript(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Returns the text of the visible matches, with each run of white space as one space. */
  List<String> readTexts(String selector) {
    List<?> texts =
        (List<?>)
            runScript(
                """
                return [...document.querySelectorAll(arguments[0])]
                  .filter((element) => element.checkVisibility({visibilityProperty: true}))
                  .map((element) => element.innerText.replace(/\\s+/g, " ").trim());
                """,
                selector);
    return texts.stream().map(String.class::cast).toList();
  }

  String readText(String selector) {
    return String.join("\n", readTexts(selector));
  }

  void waitUntilTextIs(String selector, String expected) {
    waitUntilText(selector, expected, expected::equals);
  }

  void waitUntilTextContains(String selector, String expected) {
    waitUntilText(selector, expected, text -> text.contains(expected));
  }

  private void waitUntilText(String selector, String expected, Predicate<String> condition) {
    try {
      Waiting.waitUntil(
          "%s shows '%s'".formatted(selector, expected),
          () -> {
            try {
              return condition.test(readText(selector));
            } catch (JavascriptException e) {
              return false; // The page is reloading.
            }
          });
    } catch (IllegalStateException e) {
      throw new AssertionError(e.getMessage() + "; the page shows: " + readText("body"), e);
    }
  }

  /** Waits for the only downloaded file, and deletes it. */
  Download takeDownload() throws IOException {
    Waiting.waitUntil("a file is downloaded", () -> !listDownloads().isEmpty());
    Path file = Iterables.getOnlyElement(listDownloads()).toPath();
    Download download = new Download(file.getFileName().toString(), Files.readString(file));
    Files.delete(file);
    return download;
  }

  private List<File> listDownloads() {
    return List.of(
        directory.toFile().listFiles(file -> file.getName().endsWith(".csv") && file.length() > 0));
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Saves the end of the page, and returns to its start. */
  void saveBottomScreenshot(String name) throws IOException {
    runScript("scrollTo(0, document.body.scrollHeight)");
    saveScreenshot(name);
    runScript("scrollTo(0, 0)");
  }

  /** Fails on any script error or violation of the content security policy since the last call. */
  void assertCleanConsole() {
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
        .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
        .extracting(LogEntry::getMessage)
        .allMatch(message -> message.matches(".*/v1/\\w+ - Failed to load resource.*"));
  }

  private static File findExecutable(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(entry -> new File(entry, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not on the PATH"));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
