package io.freshet.sources.support;

import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands {@code ${env:NAME}} and {@code ${file:/path}} in settings, and remembers what must not be
 * shown. Settings are expanded on the node that uses them, each time it connects.
 */
public final class Secrets {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{(env|file):([^}]+)}");

  private final Set<String> hidden = ConcurrentHashMap.newKeySet();

  /** The text with a stand-in for each reference, to check its shape where no secret is at hand. */
  public static String withStandIns(String text) {
    return REFERENCE.matcher(text).replaceAll("1");
  }

  /** Whether the text begins with a reference, so that not even its start is known. */
  public static boolean startsWithReference(String text) {
    return REFERENCE.matcher(text).lookingAt();
  }

  public String expand(String text) {
    return REFERENCE
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(hide(read(match.group(1), match.group(2)))));
  }

  /** Keeps a value out of reports from now on, and returns it. */
  public String hide(String secret) {
    if (!secret.isBlank()) {
      hidden.add(secret);
    }
    return secret;
  }

  public String redact(String text) {
    String redacted = text;
    for (String secret :
        hidden.stream().sorted(Comparator.comparingInt(String::length).reversed()).toList()) {
      redacted = redacted.replace(secret, "[hidden]");
    }
    return redacted;
  }

  private static String read(String kind, String name) {
    if (kind.equals("env")) {
      String value = System.getenv(name);
      if (value == null) {
        throw new InvalidInputException("the environment variable " + name + " is not set");
      }
      return value;
    }
    try {
      return Files.readString(Path.of(name)).stripTrailing();
    } catch (IOException e) {
      throw new InvalidInputException("the file " + name + " cannot be read");
    }
  }
}
