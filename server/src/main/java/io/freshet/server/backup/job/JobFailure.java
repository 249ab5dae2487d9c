package io.freshet.server.backup.job;

import com.google.common.base.Ascii;
import io.freshet.model.InvalidInputException;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.sources.support.Activity;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** Why a job or an errand ended badly, in a form that can be stored and sent. */
public record JobFailure(Kind kind, String message) {
  /** Bad input, a file that cannot be read or written, or anything else. */
  public enum Kind {
    INVALID,
    FILE,
    OTHER
  }

  private static final int MAX_CHARS = 4000;

  static JobFailure of(Exception failure) {
    Kind kind =
        switch (failure) {
          case InvalidInputException _ -> Kind.INVALID;
          case IOException _ -> Kind.FILE;
          default -> Kind.OTHER;
        };
    String message =
        Activity.describe(failure) + (failure instanceof NoSuchFileException ? " is missing" : "");
    return new JobFailure(kind, Ascii.truncate(message, MAX_CHARS, "..."));
  }

  public void raise() throws IOException {
    switch (kind) {
      case INVALID -> throw new InvalidInputException(message);
      case FILE -> throw new IOException(message);
      case OTHER -> throw new BackupException(message);
    }
  }
}
