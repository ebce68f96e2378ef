package core

import (
	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
)

// strides is the virtual time that one unit of cost takes in each class. While all classes
// wait, rounds go first, and the others share the rest by their weights.
var strides = [priorityCount]uint64{
	priorityRound:                       1,
	peerv1.Priority_PRIORITY_REVOCATION: computeStride(admission.Revocation),
	peerv1.Priority_PRIORITY_CONSENT:    computeStride(admission.ConsentWrite),
	peerv1.Priority_PRIORITY_BULK:       computeStride(admission.Bulk),
	peerv1.Priority_PRIORITY_STUDY:      computeStride(admission.Bulk),
}

func computeStride(class admission.Class) uint64 { return uint64(1 << 15 / class.GetWeight()) }

// proposalQueue holds the proposals that a leader has not yet put in its log. It is a
// start-time fair queue: each class keeps a minimum share, and is first in, first out.
type proposalQueue struct {
	classes     [priorityCount]proposalClass
	virtualTime uint64
	// sizeBytes is 0 only if the queue is empty.
	sizeBytes int
}

type proposalClass struct {
	requests []leaderRequest
	// startTime is the virtual time at which requests[0] is due.
	startTime uint64
}

func (q *proposalQueue) pushRequest(request leaderRequest) {
	class := &q.classes[getPriority(request.Request)]
	class.requests, class.startTime = append(class.requests, request), max(class.startTime, q.virtualTime)
	q.sizeBytes += getRequestBytes(request.Request)
}

// popRequest returns the next request. The queue must not be empty.
func (q *proposalQueue) popRequest() leaderRequest {
	var next *proposalClass
	for i := range q.classes {
		if class := &q.classes[i]; len(class.requests) > 0 && (next == nil || class.startTime < next.startTime) {
			next = class
		}
	}
	request := popFirst(&next.requests)
	q.virtualTime = next.startTime
	next.startTime += uint64(getProposalCost(request.Request)) * strides[getPriority(request.Request)]
	q.sizeBytes -= getRequestBytes(request.Request)
	return request
}

// popFirst removes the first element of a queue that is not empty, and releases its memory.
func popFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
