package rpc

import (
	"time"

	"github.com/rangestore/rangestore/internal/prototype"
)

var oneWayDelayUs = prototype.GetSwitch("one_way_delay_us")

type delayedSegment struct {
	content []byte
	dueAt   time.Time
	err     error
}

// delayedStream delivers every received byte after a fixed delay, to emulate a network.
type delayedStream struct {
	stream
	segments chan delayedSegment
	current  delayedSegment
}

func addDelay(raw stream) stream {
	delay := time.Duration(oneWayDelayUs.Load()) * time.Microsecond
	if delay == 0 {
		return raw
	}
	delayed := &delayedStream{stream: raw, segments: make(chan delayedSegment, 256)}
	go func() {
		scratch := make([]byte, 64<<10)
		for err := error(nil); err == nil; {
			var count int
			count, err = raw.Read(scratch)
			delayed.segments <- delayedSegment{append([]byte(nil), scratch[:count]...), time.Now().Add(delay), err}
		}
	}()
	return delayed
}

func (s *delayedStream) Read(destination []byte) (int, error) {
	if len(s.current.content) == 0 && s.current.err == nil {
		s.current = <-s.segments
		time.Sleep(time.Until(s.current.dueAt))
	}
	count := copy(destination, s.current.content)
	if s.current.content = s.current.content[count:]; count > 0 {
		return count, nil
	}
	return 0, s.current.err
}
