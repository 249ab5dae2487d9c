/**
 * Rules that only the logs and cells of earlier releases need. An entry must be decided as the
 * release that wrote it would have, so nothing here may change.
 */
package io.freshet.staging.earlier;
