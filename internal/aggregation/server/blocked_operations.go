package server

import "time"

// operationTimeout is for how long a disk operation on retained updates may block before /readyz fails.
const operationTimeout = 2 * time.Second

// logBlockedOperations logs the start and the end of a stall. The aggregator keeps its studies: the operation blocks only one
// round, and a successor would end that round without the updates whose mirror has stalled too. Only runHeartbeats calls it.
func (s *server) logBlockedOperations() {
	err := s.watchdog.CheckOperations()
	if err != nil && !s.isBlocked {
		s.config.Logger.Error("a round waits for the disk", "error", err)
	} else if err == nil && s.isBlocked {
		s.config.Logger.Info("the blocked operation has returned")
	}
	s.isBlocked = err != nil
}
