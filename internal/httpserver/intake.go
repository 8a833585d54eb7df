package httpserver

import (
	"net"
	"sync"

	"github.com/rangestore/rangestore/internal/admission"
)

// intakeQueue holds accepted sockets, without a goroutine or a buffer, from the start of a backlog until
// it has caught up.
// In the kernel's FIFO queue, each would reach the head only as its client times out.
type intakeQueue struct {
	limiter   *admission.Limiter
	maxLength int
	// Each socket is passed to start or, if its input has ended in the queue, to probe.
	start, probe func(net.Conn)

	mutex      sync.Mutex
	sockets    []net.Conn
	isDraining bool
}

func (q *intakeQueue) addSocket(socket net.Conn) {
	q.mutex.Lock()
	if !q.isDraining && !q.limiter.HasBacklog() {
		q.mutex.Unlock()
		q.start(socket)
		return
	}
	defer q.mutex.Unlock()
	if len(q.sockets) == q.maxLength {
		_ = q.sockets[0].Close()
		q.sockets = q.sockets[1:]
	}
	if q.sockets = append(q.sockets, socket); !q.isDraining {
		q.isDraining = true
		go q.drainQueue()
	}
}

// drainQueue alternates between the newest socket, whose client has most of its timeout left, and the oldest.
func (q *intakeQueue) drainQueue() {
	for isNewest := false; ; isNewest = !isNewest {
		q.limiter.WaitForIntake()
		socket := q.takeSocket(isNewest)
		for socket != nil && hasInputEnded(socket) {
			q.probe(socket)
			socket = q.takeSocket(isNewest)
		}
		if socket == nil {
			return
		}
		q.start(socket)
	}
}

// takeSocket returns nil, and ends the draining, if the queue is empty.
func (q *intakeQueue) takeSocket(isNewest bool) (socket net.Conn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch last := len(q.sockets) - 1; {
	case last < 0:
		q.sockets, q.isDraining = nil, false
	case isNewest:
		socket, q.sockets = q.sockets[last], q.sockets[:last]
	default:
		socket, q.sockets = q.sockets[0], q.sockets[1:]
	}
	return socket
}
