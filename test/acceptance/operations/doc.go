// Package operations tests an operator's procedures on clusters of real processes:
// backup and restore, credentials, rolling restarts and alerts.
package operations
