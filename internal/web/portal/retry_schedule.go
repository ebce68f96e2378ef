package portal

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/web"
)

// minRetriesPerSecond applies also while the ledger answers nothing, so that sharedRequestCount pages return within 10 s.
const minRetriesPerSecond = sharedRequestCount / 10

// retryRateFactor allows for the two open attempts of a page.
const retryRateFactor = 3

// retrySchedule spreads the retries of the pages whose requests got no answer from the ledger. It is safe for concurrent use.
type retrySchedule struct {
	mutex    sync.Mutex
	schedule admission.RetrySchedule
}

func (s *retrySchedule) recordAnswer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.schedule.RecordService(time.Now())
}

// refuseRequest responds with unavailable, and with the header Retry-After.
func (s *retrySchedule) refuseRequest(writer http.ResponseWriter, message string) {
	s.mutex.Lock()
	delay := s.schedule.ScheduleRetry(time.Now(), retryRateFactor, minRetriesPerSecond)
	s.mutex.Unlock()
	writer.Header().Set("Retry-After", strconv.Itoa(int(delay.Seconds())))
	web.WriteError(writer, http.StatusServiceUnavailable, "unavailable", message)
}
