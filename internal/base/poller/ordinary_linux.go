package poller

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
)

// ordinaryQueue holds the pending connections without a claim of priority.
type ordinaryQueue struct {
	classes  [admission.ClassCount]pendingClass
	rotation admission.ClassRotation
}

type pendingClass struct {
	// connections is oldest first.
	connections []pendingConnection
	retries     admission.RetrySchedule
	notices     noticeSender
}

func (q *ordinaryQueue) countConnections() (count int) {
	for i := range q.classes {
		count += len(q.classes[i].connections)
	}
	return count
}

func (q *ordinaryQueue) addConnection(class admission.Class, connection pendingConnection) {
	q.classes[class].connections = append(q.classes[class].connections, connection)
}

// getLongestWait returns 0 if the queue is empty.
func (q *ordinaryQueue) getLongestWait() (longest time.Duration) {
	for i := range q.classes {
		if connections := q.classes[i].connections; len(connections) > 0 {
			longest = max(longest, time.Since(connections[0].acceptTime))
		}
	}
	return longest
}

// findExcessClass returns the longest class for its weight, among those with a connection accepted by maxAcceptTime, or nil.
func (q *ordinaryQueue) findExcessClass(maxAcceptTime time.Time) (excess *pendingClass) {
	var maxLoad float64
	for class := range admission.ClassCount {
		connections := q.classes[class].connections
		if load := float64(len(connections)) / float64(class.GetWeight()); load > maxLoad && !connections[0].acceptTime.After(maxAcceptTime) {
			excess, maxLoad = &q.classes[class], load
		}
	}
	return excess
}

// admitNewest passes connections to admit, until that has started limit sessions. It skips reads accepted after maxReadAcceptTime.
// The classes share the sessions by their weights. Within one, the newest client is the least likely to have tried another server too.
func (q *ordinaryQueue) admitNewest(limit int, maxReadAcceptTime time.Time, admit func(descriptor int) int) (count int) {
	var indexes, endIndexes [admission.ClassCount]int
	for class := range q.classes {
		endIndexes[class] = len(q.classes[class].connections)
	}
	endIndexes[admission.Read], _ = slices.BinarySearchFunc(q.classes[admission.Read].connections, maxReadAcceptTime.Add(1), func(c pendingConnection, t time.Time) int { return c.acceptTime.Compare(t) })
	for indexes = endIndexes; count < limit && slices.Max(indexes[:]) > 0; {
		class := q.rotation.ChooseClass(func(class admission.Class) bool { return indexes[class] > 0 })
		for isAdmitted := false; !isAdmitted && indexes[class] > 0; {
			indexes[class]--
			if isAdmitted = admit(q.classes[class].connections[indexes[class]].descriptor) > 0; isAdmitted {
				q.classes[class].retries.RecordService(time.Now())
				count++
			}
		}
	}
	for class := range q.classes {
		q.classes[class].connections = slices.Delete(q.classes[class].connections, indexes[class], endIndexes[class])
	}
	return count
}

// closeAbandonedConnections frees the descriptors of clients that have left, usually after another server's answer.
func (q *ordinaryQueue) closeAbandonedConnections() {
	for class := range q.classes {
		connections := q.classes[class].connections
		polled := make([]unix.PollFd, len(connections))
		for i, c := range connections {
			polled[i] = unix.PollFd{Fd: int32(c.descriptor), Events: unix.POLLRDHUP}
		}
		if count, _ := unix.Poll(polled, 0); count <= 0 {
			continue
		}
		remaining := connections[:0]
		for i, c := range connections {
			if polled[i].Revents == 0 {
				remaining = append(remaining, c)
			} else {
				closeDescriptor(c.descriptor)
			}
		}
		q.classes[class].connections = remaining
	}
}

func (q *ordinaryQueue) closeConnections() {
	for class := range q.classes {
		for _, c := range q.classes[class].connections {
			closeDescriptor(c.descriptor)
		}
	}
}

// sendRefusal puts refusal and the FIN in one packet. It first reads the input into buffer, because a close with
// unread input resets the connection. After an error the client sees only the close, as after a crash.
func sendRefusal(descriptor int, refusal, buffer []byte) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	sendMessage(descriptor, refusal, unix.MSG_MORE)
}

// sendMessage ignores errors. A socket without earlier output has room for a short message.
func sendMessage(descriptor int, message []byte, flags uintptr) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)), unix.MSG_NOSIGNAL|flags, 0, 0)
}
