//go:build !unix

package durable

import "io/fs"

const directoryFlags = 0

// getOwner returns the IDs of root, because the system has no numeric owners.
func getOwner(fs.FileInfo) (userID, groupID int) { return 0, 0 }
