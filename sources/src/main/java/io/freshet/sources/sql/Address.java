package io.freshet.sources.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.Secrets;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A database's URL, user and password, as they are configured. It has no text form. */
final class Address {
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?(?<scheme>[a-z]+)://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<place>[^/?@]+/[^/?@]+)(?:\\?(?<options>.*))?");

  /**
   * A driver logs a URL that it cannot parse, so the secrets are kept apart from that.
   *
   * @param place the servers and the database
   * @param properties the user, the password, and the URL's options
   */
  record Expanded(String scheme, String place, Properties properties) {
    @Override
    public String toString() {
      return scheme + "://" + place;
    }
  }

  private final String url;
  private final Pattern schemes;
  private final String shape;
  private final Map<String, String> login = new HashMap<>();

  /**
   * @param block may hold {@code user} and {@code password}
   * @param shape what to say of a URL that is not understood
   */
  Address(Setting url, Setting block, Pattern schemes, String shape) {
    this.url = url.text();
    this.schemes = schemes;
    this.shape = shape;
    if (!Secrets.startsWithReference(this.url)
        && !isWhole(URL.matcher(Secrets.withStandIns(this.url)))) {
      throw url.error(shape);
    }
    for (String key : List.of("user", "password")) {
      if (block.get(key).isGiven()) {
        login.put(key, block.get(key).text());
      }
    }
  }

  private boolean isWhole(Matcher parts) {
    return parts.matches() && schemes.matcher(parts.group("scheme")).matches();
  }

  Expanded expand(Secrets secrets) {
    Matcher parts = URL.matcher(secrets.expand(url));
    if (!isWhole(parts)) {
      throw new InvalidInputException("the url: " + shape);
    }
    Properties properties = new Properties();
    for (String key : List.of("user", "password")) {
      if (parts.group(key) != null) {
        properties.setProperty(key, unescape(parts.group(key)));
      }
    }
    if (parts.group("options") != null) {
      for (String option : parts.group("options").split("&")) {
        String[] pair = option.split("=", 2);
        properties.setProperty(pair[0], pair.length == 2 ? unescape(pair[1]) : "");
      }
    }
    login.forEach((key, value) -> properties.setProperty(key, secrets.expand(value)));
    secrets.hide(properties.getProperty("password", ""));
    secrets.hide(properties.getProperty("sslpassword", ""));
    return new Expanded(parts.group("scheme"), parts.group("place"), properties);
  }

  private static String unescape(String part) {
    if (Pattern.compile("%(?!\\p{XDigit}{2})").matcher(part).find()) {
      throw new InvalidInputException("the url has a % that starts no escape; write it as %25");
    }
    return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
  }
}
