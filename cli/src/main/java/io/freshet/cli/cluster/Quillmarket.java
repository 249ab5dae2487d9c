package io.freshet.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The configuration that a local cluster gets when it is given none. */
public final class Quillmarket {
  private Quillmarket() {}

  public static String yaml() {
    try {
      return Resources.toString(
          Resources.getResource(Quillmarket.class, "quillmarket.yaml"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
