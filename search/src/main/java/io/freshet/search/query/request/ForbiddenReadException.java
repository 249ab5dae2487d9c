package io.freshet.search.query.request;

/** A read asks for what its key may not see. */
public final class ForbiddenReadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ForbiddenReadException(String message) {
    super(message);
  }
}
