/**
 * The {@code freshet} command. Results go to standard output and diagnostics to standard error. The
 * exit code is 0 for success, 1 for a failure and 2 for input that was refused.
 *
 * <p>A command runs on the main thread and blocks, unless its package says otherwise.
 */
package io.freshet.cli;
