/**
 * Chooses the gateway for each request, and gets past one that is dead, frozen or not ready. It
 * knows no HTTP library, so the benchmark's load shares it. It is no part of the client's API.
 */
package io.freshet.client.rotation;
