package io.freshet.server.backup.take;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * What an operator asks of a backup.
 *
 * @param folder a path or an {@code s3://} URL
 * @param keepDays the restore points that cover so many days are kept
 */
public record BackupOrder(String folder, boolean full, int keepDays) {
  /** One job at a time writes to a folder. */
  public String jobName() {
    return "backup-" + Hashing.sha256().hashString(folder, UTF_8).toString().substring(0, 12);
  }
}
