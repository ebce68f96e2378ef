package core

import (
	"bytes"
	"slices"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A client whose consent write is slow also sends it to another replica. If both copies entered the
// log, a queue that outlasts that client's delay would double its own load, and never drain.

// queuedWrite is an unanswered proposal of consent writes, and the identical ones that will get its results.
type queuedWrite struct {
	original leaderRequest
	copies   []leaderRequest
}

// getWriteKey returns the key of a proposal in leadership.queuedWrites, or nil if it has no consent write.
func getWriteKey(request leaderRequest) []byte {
	if proposal := request.GetProposal(); len(proposal.GetPatientIds()) > 0 && len(proposal.GetCommands()) > 0 {
		return proposal.Commands[0]
	}
	return nil
}

// mergeCopy reports whether request repeats an unanswered proposal, and so must not be queued.
func (c *Core) mergeCopy(request leaderRequest) (isCopy bool) {
	key := getWriteKey(request)
	if key == nil {
		return false
	}
	queued := c.leadership.queuedWrites[string(key)]
	if queued == nil {
		c.leadership.queuedWrites[string(key)] = &queuedWrite{original: request}
		return false
	}
	if !slices.EqualFunc(queued.original.GetProposal().Commands, request.GetProposal().Commands, bytes.Equal) {
		return false
	}
	queued.copies = append(queued.copies, request)
	// Its results will pass those of the sender's earlier proposals, which the sender would otherwise take for lost.
	c.deliverResponse(request, &peerv1.Response{Held: true}, 0)
	return true
}

// answerProposal responds to request and to its copies.
func (c *Core) answerProposal(request leaderRequest, results []*v1.Result) {
	c.sendResponse(request, &peerv1.Response{Results: results})
	key := getWriteKey(request)
	if queued := c.leadership.queuedWrites[string(key)]; queued != nil && queued.original.Request == request.Request {
		delete(c.leadership.queuedWrites, string(key))
		for _, repeated := range queued.copies {
			c.sendResponse(repeated, &peerv1.Response{Results: results})
		}
	}
}
