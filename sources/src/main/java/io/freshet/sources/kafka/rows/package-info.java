/**
 * Judges the events that do not say enough by themselves, such as half of an update or a row of a
 * reused id, by their neighbours and by what staging holds.
 */
package io.freshet.sources.kafka.rows;
