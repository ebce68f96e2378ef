// Package cpupriority lets the servers of one machine tell the Linux scheduler which of them goes first.
// It needs no privilege, and does nothing on other systems. See journal/decisions/cpu-sharing.md.
package cpupriority
