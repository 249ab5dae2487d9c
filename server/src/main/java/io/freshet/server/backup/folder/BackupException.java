package io.freshet.server.backup.folder;

/** Ends a backup or a restore that trying again would not help. The message is for the operator. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BackupException(String message) {
    super(message);
  }
}
