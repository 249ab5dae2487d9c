/**
 * Times each kind of query on one thread, over indexes that keep changing. There is no network and
 * no JSON rendering here; {@code bench} measures the whole path.
 */
package io.freshet.testbed.queries;
