package deviceapi

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
)

const (
	// lateDownloadPercent of the time from a selection to the deadline is the most that a download may take without being reported.
	lateDownloadPercent = 75
	// maxBufferedReplySize fits in the send buffer of any socket, so that its write does not wait.
	maxBufferedReplySize = 16 << 10
)

// beginDownloads precedes the write of reply.
func (s *session) beginDownloads(reply round.Reply) {
	if s.downloads = reply.Downloads; reply.GetSize() > maxBufferedReplySize {
		s.watchDownloads()
	}
}

// flushResponse needs no timer for a small response that the kernel sends at once, as it does most.
func (s *session) flushResponse() error {
	err := s.conn.Flush()
	switch {
	case err != nil || len(s.downloads) == 0:
	case !s.conn.HasUnsentOutput():
		s.endDownloads(false)
	case s.downloadTimers == nil:
		s.watchDownloads()
	}
	return err
}

// watchDownloads reports the late downloads of a response. It resets the connection if the response
// is still in transit when all its rounds have closed, because it would take the link from the next rounds.
func (s *session) watchDownloads() {
	if len(s.downloads) == 0 {
		return
	}
	var remainingTime time.Duration
	for _, download := range s.downloads {
		remainingTime = max(remainingTime, download.RemainingTime)
		s.downloadTimers = append(s.downloadTimers, time.AfterFunc(download.RemainingTime/100*lateDownloadPercent, func() {
			if s.conn.HasUnsentOutput() {
				download.ReportLate()
			}
		}))
	}
	s.downloadTimers = append(s.downloadTimers, time.AfterFunc(remainingTime, s.conn.ResetIfOutputIsUnsent))
}

// endDownloads stops watchDownloads. With isIncomplete, it reports them as late.
func (s *session) endDownloads(isIncomplete bool) {
	for _, timer := range s.downloadTimers {
		timer.Stop()
	}
	for _, download := range s.downloads {
		if isIncomplete {
			download.ReportLate()
		}
	}
	s.downloads, s.downloadTimers = nil, nil
}
