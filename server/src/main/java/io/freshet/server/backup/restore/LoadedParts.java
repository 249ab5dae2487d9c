package io.freshet.server.backup.restore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.freshet.control.Metadata;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.support.Stored;
import java.util.Base64;
import java.util.BitSet;

/**
 * The parts of a point that are wholly in the cluster, by their places in {@link
 * Manifest#allParts}.
 *
 * @param bits in base64
 * @param lines about how many are in, with those of parts under way
 */
public record LoadedParts(String bits, long lines) {
  public static LoadedParts of(BitSet parts, long lines) {
    return new LoadedParts(Base64.getEncoder().encodeToString(parts.toByteArray()), lines);
  }

  public BitSet parts() {
    try {
      return BitSet.valueOf(Base64.getDecoder().decode(Strings.nullToEmpty(bits)));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("bits must be in base64");
    }
  }

  public static LoadedParts read(Metadata metadata, long configuration)
      throws InterruptedException {
    return requireNonNullElse(stored(metadata, configuration).get(), new LoadedParts("", 0));
  }

  /** Unites them with those that the control group has for the load under this configuration. */
  public LoadedParts addTo(Metadata metadata, long configuration) throws InterruptedException {
    return stored(metadata, configuration)
        .update(old -> {
          BitSet all = parts();
          all.or(old == null ? all : old.parts());
          return of(all, Math.max(lines, old == null ? 0 : old.lines));
        });
  }

  private static Stored<LoadedParts> stored(Metadata metadata, long configuration) {
    return new Stored<>(metadata, "restore/loaded/" + configuration, LoadedParts.class);
  }
}
