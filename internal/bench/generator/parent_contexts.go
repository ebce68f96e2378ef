package generator

import (
	"context"
	"math/rand/v2"
)

// parentContexts are equivalent children of one context. Deriving or canceling
// a context locks its parent, and thousands of requests would queue on one lock.
type parentContexts [256]struct {
	context.Context
	// cancel is never called: the children end with the root.
	cancel context.CancelFunc
}

func newParentContexts(root context.Context) *parentContexts {
	parents := new(parentContexts)
	for i := range parents {
		parents[i].Context, parents[i].cancel = context.WithCancel(root)
	}
	return parents
}

func (p *parentContexts) selectParent() context.Context { return p[rand.IntN(len(p))].Context }
