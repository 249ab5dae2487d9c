package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Headless Chromium. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final ChromeDriver driver;

  private Browser(File chromium, File chromedriver) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium)
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,900");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // A test cluster's authority is its own.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(chromedriver).build(), options);
    driver.manage().timeouts().scriptTimeout(PATIENCE);
  }

  static Browser openOrSkip() {
    Optional<File> chromium = onPath("chromium");
    Optional<File> chromedriver = onPath("chromedriver");
    assumeTrue(
        chromium.isPresent() && chromedriver.isPresent(),
        "chromium and chromedriver are not on the PATH");
    return new Browser(chromium.get(), chromedriver.get());
  }

  void visit(String url) {

    driver.get(url);
  }

  /** Waits until the page shows this text. */
  void await(String text) {
    until("the text " + text, () -> page().contains(text));
  }

  void click(String selector) {
    act(selector, WebElement::click);
  }

  /** Holds the mouse button down on an element while something else happens. */
  void clickSlowly(String selector, Runnable meanwhile) {
    act(selector, element -> new Actions(driver).clickAndHold(element).perform());
    meanwhile.run();
    new Actions(driver).release().perform();
  }

  void setWidth(int pixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", pixels, "height", 900, "deviceScaleFactor", 1, "mobile", false));
  }

  byte[] screenshot() {
    return driver.getScreenshotAs(OutputType.BYTES);
  }

  /** Answers the page's question, and gives its text. */
  String answer(boolean yes) {
    Alert question = driver.switchTo().alert();
    String text = question.getText();
    if (yes) {
      question.accept();
    } else {
      question.dismiss();
    }
    return text;
  }

  void type(String selector, String keys) {
    act(selector, element -> element.sendKeys(keys));
  }

  List<String> texts(String selector) {
    List<?> texts =
        (List<?>)
            driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
                selector);
    return texts.stream().map(String.class::cast).toList();
  }

  /** Runs the body of an async function in the page. */
  Object run(String script) {
    return driver.executeScript("return (async () => {" + script + "})()");
  }

  @Override
  public void close() {
    driver.quit();
  }

  private void act(String selector, Consumer<WebElement> action) {
    until(
        "an element " + selector,
        () -> {
          try {
            Optional<WebElement> element =
                driver.findElements(By.cssSelector(selector)).stream()
                    .filter(WebElement::isDisplayed)
                    .findFirst();
            element.ifPresent(action);
            return element.isPresent();
          } catch (StaleElementReferenceException e) {
            return false; // the page drew itself again
          }
        });
  }

  void until(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline)
          .withFailMessage(() -> "no " + what + " in: " + page())
          .isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  private String page() {
    return (String) driver.executeScript("return document.body.innerText");
  }

  static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
