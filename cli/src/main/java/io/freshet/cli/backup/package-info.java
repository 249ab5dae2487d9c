/**
 * The {@code backup} and {@code restore} commands.
 *
 * <p>A backup is a folder of gzipped change lines, and a manifest that names them. Each run adds
 * what changed since the last one. The manifest is replaced last and atomically, so a run that
 * fails leaves the earlier backup whole.
 */
package io.freshet.cli.backup;
