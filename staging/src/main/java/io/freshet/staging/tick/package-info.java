/**
 * Says when waiting writes are due, so that a busy shard makes few rounds and a quiet one waits for
 * none. A shard's leader and a write hub follow the same rule. It runs on the loop.
 */
package io.freshet.staging.tick;
