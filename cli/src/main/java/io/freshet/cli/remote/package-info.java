/**
 * The commands that talk to a running cluster, through the Java client.
 *
 * <p>Results go to standard output, as tables or with {@code --json} as the API's reply. Progress
 * and diagnostics go to standard error.
 *
 * <p>Each runs on the main thread, and blocks.
 */
package io.freshet.cli.remote;
