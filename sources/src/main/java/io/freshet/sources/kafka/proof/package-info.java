/** Looks for proof that staging has every row of a source's tables. */
package io.freshet.sources.kafka.proof;
