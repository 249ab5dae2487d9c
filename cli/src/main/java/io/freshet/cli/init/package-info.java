/**
 * Drafts a first configuration from a sample of the user's data.
 *
 * <p>It changes neither the sample nor any cluster, and runs on the main thread.
 */
package io.freshet.cli.init;
