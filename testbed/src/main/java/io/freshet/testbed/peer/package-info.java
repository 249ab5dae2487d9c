/**
 * The peers of {@code bench compare}: OpenSearch, taking version-guarded partial updates straight
 * into one index, and Solr, for searches alone. Their settings are in this package's resources.
 *
 * <p>Calls block, and come from the same threads that load Freshet.
 */
package io.freshet.testbed.peer;
