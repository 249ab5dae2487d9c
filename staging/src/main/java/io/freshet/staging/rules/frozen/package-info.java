/**
 * The write rules that only the editions up to release 0.6.0 use. Their log entries, and a cluster
 * that still has such a node, need the very same rows, so nothing here may change. They share the
 * rules for one life with the present edition, which is why those are public.
 */
package io.freshet.staging.rules.frozen;
