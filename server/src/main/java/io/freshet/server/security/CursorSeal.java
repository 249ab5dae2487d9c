package io.freshet.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.freshet.model.InvalidInputException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts searches' cursors. A cursor holds how rare each typed word and its completions are among
 * all items, by which a reader could spell out words that it may not see. Equal cursors are sealed
 * alike on every node.
 */
public final class CursorSeal {
  /** No plain cursor starts with this. */
  private static final String PREFIX = "s1";

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecretKeySpec key;
  private final HashFunction nonces;

  /**
   * @param secret what all nodes share, and no reader has
   */
  CursorSeal(String secret) {
    HashFunction derive = Hashing.hmacSha256(secret.getBytes(UTF_8));
    key = new SecretKeySpec(derive.hashString("cursors", UTF_8).asBytes(), "AES");
    nonces = Hashing.hmacSha256(derive.hashString("nonces of cursors", UTF_8).asBytes());
  }

  public String seal(String cursor) {
    byte[] plain = Base64.getUrlDecoder().decode(cursor);
    byte[] nonce = Arrays.copyOf(nonces.hashBytes(plain).asBytes(), NONCE_BYTES);
    try {
      return PREFIX
          + encode(Bytes.concat(nonce, cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * One that was never sealed is given back as it is.
   *
   * @throws InvalidInputException if it was altered, or sealed under other credentials
   */
  public String open(String cursor) {
    if (!cursor.startsWith(PREFIX)) {
      return cursor;
    }
    try {
      byte[] sealed = Base64.getUrlDecoder().decode(cursor.substring(PREFIX.length()));
      return encode(
          cipher(Cipher.DECRYPT_MODE, sealed)
              .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new InvalidInputException(
          "after: expected the 'next' of an earlier reply from a cluster with these credentials");
    }
  }

  private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce, 0, NONCE_BYTES));
    return cipher;
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
