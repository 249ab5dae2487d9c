/**
 * The {@code backup} and {@code restore} commands.
 *
 * <p>A backup is a folder of gzipped JSON lines, and a manifest that names them. Each run adds the
 * rows that changed since the last one, and replaces the rest of the state. The manifest is
 * replaced last and atomically, so a run that fails leaves the earlier backup whole.
 *
 * <p>A few threads copy shards or parts side by side.
 */
package io.freshet.cli.backup;
