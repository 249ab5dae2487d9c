/** Finds the rows that changed, came or went without an event. */
package io.freshet.sources.postgres.audit;
