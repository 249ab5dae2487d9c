/**
 * Times one search node's indexes alone, with no staging and no network: what a change costs in
 * CPU, and what the layout costs in queries, memory, disk and time to reopen.
 */
package io.freshet.testbed.index;
