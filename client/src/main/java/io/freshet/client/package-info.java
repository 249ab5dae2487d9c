/**
 * The Java client of Freshet's HTTP API. It needs only the JDK and Jackson.
 *
 * <p>Start with {@link io.freshet.client.FreshetClient}. A client and its writers may be shared by
 * any number of threads. Calls block, and retry on other nodes whatever is safe to send again.
 */
package io.freshet.client;
