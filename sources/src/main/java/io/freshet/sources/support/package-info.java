/**
 * What connectors and resolvers share: their view of the cluster, background tasks, secrets, and
 * the reading of other systems' JSON. Types here are safe for any thread.
 */
package io.freshet.sources.support;
