/**
 * The routes under {@code /es}: a read-only subset of OpenSearch's API. Each request becomes
 * searches of Freshet's own, which pass the same checks as those to {@code /v1/search}.
 */
package io.freshet.server.routes.opensearch;
