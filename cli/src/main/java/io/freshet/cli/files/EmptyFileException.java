package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;

/** A file holds no text, once it is unpacked. */
public final class EmptyFileException extends InvalidInputException {
  EmptyFileException() {
    super("the file is empty");
  }
}
