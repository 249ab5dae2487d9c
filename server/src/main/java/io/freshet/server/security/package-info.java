/**
 * Who may do what: a node's credentials, API keys, and the grants that keys carry.
 *
 * <p>Only the SHA-256 digest of a key is stored. Any thread may call.
 */
package io.freshet.server.security;
