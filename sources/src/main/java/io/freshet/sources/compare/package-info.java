/**
 * The comparison of a Debezium source with its database. It finds the changes that never reached
 * the topics, whatever kept them out.
 */
@NullMarked
package io.freshet.sources.compare;

import org.jspecify.annotations.NullMarked;
