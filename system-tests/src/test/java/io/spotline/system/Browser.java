package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from {@code PATH}, which resolves only one host. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser(Path profileDirectory) {
        this(profileDirectory, "127.0.0.1");
    }

    /**
     * Reaches only {@code host}, and accepts its certificate, as a user would after the warning.
     */
    Browser(Path profileDirectory, String host) {
        ChromeOptions options =
                new ChromeOptions()
                        .setBinary(findProgram("chromium").toFile())
                        .addArguments(
                                "--headless",
                                "--disable-gpu",
                                "--disable-quic",
                                "--disable-dev-shm-usage",
                                "--disable-background-networking",
                                "--disable-component-update",
                                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + host,
                                "--window-size=1440,1400",
                                "--user-data-dir=" + profileDirectory);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setAcceptInsecureCerts(true);
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "WARNING"));
        driver =
                new ChromeDriver(
                        new ChromeDriverService.Builder()
                                .usingDriverExecutable(findProgram("chromedriver").toFile())
                                .build(),
                        options);
    }

    private static Path findProgram(String name) {
        return Arrays.stream(System.getenv("PATH").split(":"))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not on PATH"));
    }

    void openPage(String url) {
        driver.get(url);
    }

    String getUrl() {
        return driver.getCurrentUrl();
    }

    void navigateBack() {
        driver.navigate().back();
    }

    /** Returns the value of a JavaScript {@code expression} as a string. */
    String evaluateExpression(String expression) {
        return String.valueOf(driver.executeScript("return " + expression));
    }

    /** Returns the text of the first matching element as it is displayed. */
    String getVisibleText(String selector) {
        return String.valueOf(
                driver.executeScript(
                        "return document.querySelector(arguments[0]).innerText", selector));
    }

    /** Returns the text of each matching element. Atomic, although the page removes elements. */
    List<String> getTexts(String selector) {
        String script =
                "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)";
        return ((List<?>) driver.executeScript(script, selector))
                .stream().map(Object::toString).toList();
    }

    void awaitText(String selector, String expected) throws Exception {
        waitUntil(
                selector + " contains " + expected,
                () -> getTexts(selector).stream().anyMatch(text -> text.contains(expected)));
    }

    void setViewportWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 1400, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Returns whether the content of the first matching element is wider than that element. */
    boolean isOverflowing(String selector) {
        return Boolean.TRUE.equals(
                driver.executeScript(
                        "const node = document.querySelector(arguments[0]); return node.scrollWidth > node.clientWidth",
                        selector));
    }

    void clickElement(String selector) {
        driver.findElement(By.cssSelector(selector)).click();
    }

    void typeText(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).sendKeys(text);
    }

    List<String> getRequestedUrls() {
        String script = "return performance.getEntriesByType('resource').map(entry => entry.name)";
        return ((List<?>) driver.executeScript(script)).stream().map(Object::toString).toList();
    }

    /** Returns the console's warnings and errors since the previous call. */
    List<String> drainConsole() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    /** Writes {@code target/screenshots/<name>.png}. */
    void saveScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }
}
