//go:build !linux

package sysmon

import "context"

// OccupySpareProcessor does nothing on this system.
func OccupySpareProcessor(context.Context) {}
