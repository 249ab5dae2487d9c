/**
 * Makes the certificates and the first key of a cluster that listens beyond loopback.
 *
 * <p>An existing authority is kept, and only their owner can read the secrets. It runs on the main
 * thread.
 */
package io.freshet.cli.credentials;
