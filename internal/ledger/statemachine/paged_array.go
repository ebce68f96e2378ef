package statemachine

const arrayPageLength = 256

// pagedArray grows without copying, so it has at most a page of spare capacity,
// leaves no garbage, and never moves an element. The zero value is empty.
type pagedArray[T any] struct {
	// The nil check of an array pointer would read a new page before its first write, which costs a second page fault.
	pages [][]T
	// length is also the last index. Indexes start at 1, so that 0 can mean no element.
	length uint32
}

func (a *pagedArray[T]) getElement(index uint32) *T {
	return &a.pages[(index-1)/arrayPageLength][(index-1)%arrayPageLength]
}

func (a *pagedArray[T]) appendElement(element T) (index uint32) {
	if a.length%arrayPageLength == 0 {
		a.pages = append(a.pages, make([]T, arrayPageLength))
	}
	a.length++
	*a.getElement(a.length) = element
	return a.length
}
