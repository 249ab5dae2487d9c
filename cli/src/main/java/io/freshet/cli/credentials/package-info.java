/** Makes the certificates and the first key of a cluster that listens beyond loopback. */
package io.freshet.cli.credentials;
