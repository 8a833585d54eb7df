package httpserver

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// disconnectWatcher reports the connections that have received a FIN or a reset, also while no goroutine
// reads them. It has one epoll instance that waits only for that event, so a request costs it nothing.
type disconnectWatcher struct {
	epoll *os.File
	raw   syscall.RawConn

	mutex sync.Mutex
	// Descriptors are reused at once, so events carry an ID instead.
	lastID    int32
	callbacks map[int32]func()
}

func startDisconnectWatcher() (*disconnectWatcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance for disconnects: %w", err)
	}
	// The runtime polls a descriptor that is not blocking. Neither call can fail for an open one.
	_ = unix.SetNonblock(descriptor, true)
	w := &disconnectWatcher{epoll: os.NewFile(uintptr(descriptor), "epoll"), callbacks: map[int32]func(){}}
	w.raw, _ = w.epoll.SyscallConn()
	go func() { _ = w.raw.Read(w.handleEvents) }()
	return w, nil
}

func (w *disconnectWatcher) stopWatcher() { _ = w.epoll.Close() }

// handleEvents returns false, which makes the runtime call it again at the next event.
func (w *disconnectWatcher) handleEvents(descriptor uintptr) (isDone bool) {
	var events [128]unix.EpollEvent
	for {
		count, err := unix.EpollWait(int(descriptor), events[:], 0)
		if count <= 0 && err != unix.EINTR {
			return false
		}
		for _, event := range events[:max(count, 0)] {
			if callback := w.removeSocket(event.Fd); callback != nil {
				callback()
			}
		}
	}
}

// addSocket arranges for callback, which must not block, to be called once. If the kernel has
// no room for that, the socket's requests run to their end.
func (w *disconnectWatcher) addSocket(socket net.Conn, callback func()) (id int32) {
	w.mutex.Lock()
	for id = w.lastID + 1; w.callbacks[id] != nil; {
		id++
	}
	w.lastID, w.callbacks[id] = id, callback
	w.mutex.Unlock()
	useDescriptor(socket, func(descriptor uintptr) {
		_ = w.raw.Control(func(epoll uintptr) {
			event := unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: id}
			_ = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(descriptor), &event)
		})
	})
	return id
}

// removeSocket returns the socket's callback, or nil. The kernel removes a closed socket by itself.
func (w *disconnectWatcher) removeSocket(id int32) (callback func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	callback = w.callbacks[id]
	delete(w.callbacks, id)
	return callback
}

// pollSocket returns those of events that socket has now, and unix.POLLHUP after a reset.
func pollSocket(socket net.Conn, events int16) (result int16) {
	useDescriptor(socket, func(descriptor uintptr) { result = pollDescriptor(int(descriptor), events) })
	return result
}

func pollDescriptor(descriptor int, events int16) int16 {
	descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
	_, _ = unix.Poll(descriptors, 0)
	return descriptors[0].Revents
}

// hasInputEnded reports whether the client has closed at least its sending side, even if its request is still unread.
func hasInputEnded(descriptor int) bool { return pollDescriptor(descriptor, unix.POLLRDHUP) != 0 }

// useDescriptor does not call use if socket is closed.
func useDescriptor(socket io.Closer, use func(descriptor uintptr)) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(use)
	}
}
