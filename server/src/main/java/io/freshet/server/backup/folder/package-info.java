/**
 * The files of a backup, on a disk or in S3.
 *
 * <p>A backup is a folder of parts, and a manifest that names them. Each run adds the rows that
 * changed since the last one, and replaces the rest of the state. The manifest is replaced last and
 * atomically, so a run that fails leaves the earlier backup whole. The methods block.
 */
package io.freshet.server.backup.folder;
