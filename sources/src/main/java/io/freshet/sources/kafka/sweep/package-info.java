/**
 * The slow work beside the stream: gaps, reloads, truncations, and the questions that they leave
 * for an operator.
 */
package io.freshet.sources.kafka.sweep;
