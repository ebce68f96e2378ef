// Package browser tests the portal in Chromium, Firefox and WebKit behind TLS, and the dashboard in Chromium,
// against real processes. A test whose browser or WebDriver server is not on PATH is skipped, unless
// FEDFENCE_REQUIRE_DEPENDENCIES is set. The tests save screenshots in $FEDFENCE_SCREENSHOTS, if that is set.
package browser
