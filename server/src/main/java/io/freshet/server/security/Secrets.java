package io.freshet.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes API keys, and the digests under which they are stored. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static String newKey() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return "freshet_" + HexFormat.of().formatHex(bits);
  }

  /** A key is 256 random bits, so a fast hash without salt cannot be reversed. */
  public static String digest(String key) {
    return Hashing.sha256().hashString(key, UTF_8).toString();
  }
}
