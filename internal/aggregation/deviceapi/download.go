package deviceapi

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
)

// lateDownloadPercent of the time from a selection to the deadline is the most that a download may take without being reported.
const lateDownloadPercent = 75

// watchDownloads reports the late downloads of a response. It resets the connection if the response
// is still in transit when all its rounds have closed, because it would take the link from the next rounds.
func (s *session) watchDownloads(downloads []round.Download) {
	if s.downloads = downloads; len(downloads) == 0 {
		return
	}
	var remainingTime time.Duration
	for _, download := range downloads {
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
