// Package browser tests the portal and the dashboard in headless Chromium,
// against real processes. Without chromium on PATH the tests are skipped, unless
// FEDFENCE_REQUIRE_DEPENDENCIES is set. They save screenshots in $FEDFENCE_SCREENSHOTS, if that is set.
package browser
