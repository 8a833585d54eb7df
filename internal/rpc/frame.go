package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
)

const (
	headerSize = 35
	// MaxMessageSize limits the message and the payload of one frame, each.
	MaxMessageSize = 64 << 20
	// maxRetainedSize is the largest scratch buffer that a connection keeps.
	maxRetainedSize = 1 << 20
)

type frameKind uint8

const (
	frameRequest frameKind = iota
	frameResponse
	// frameError holds a pb.Error.
	frameError
	framePing
	framePong
	// framePartialResponse leaves its call in progress.
	framePartialResponse
)

// frameFlags share the first byte with the kind. They are sent only on a connection of flagsProtocolName.
type frameFlags uint8

const (
	frameKindMask = 0x0f
	// flagBypass means that the payload follows the TLS record that ends the frame.
	flagBypass frameFlags = 0x10
	// flagAuthenticator means that an encoded Authenticator follows the message.
	flagAuthenticator frameFlags = 0x20
	// flagUnverifiedResponse asks for a response whose payload has flagBypass and no authenticator.
	flagUnverifiedResponse frameFlags = 0x40
)

// frameHeader is sent with the message size and the payload size, 4 bytes each. callID is 0 for a
// one-way message.
type frameHeader struct {
	kind              frameKind
	flags             frameFlags
	method            MethodID
	callID, clusterID uint64
	// The label of a request. timeoutMs replaces its deadline, because clocks differ; 0 means none.
	tenant    admission.Tenant
	class     admission.Class
	timeoutMs uint32
	// authenticator is set by the sender of a frame with flagAuthenticator.
	authenticator *Authenticator
}

func makeRequestHeader(method MethodID, options *callOptions, clusterID uint64) frameHeader {
	label := &options.label
	header := frameHeader{kind: frameRequest, flags: options.flags, method: method, clusterID: clusterID,
		tenant: label.Tenant, class: label.Class, authenticator: options.authenticator}
	if !label.Deadline.IsZero() {
		header.timeoutMs = uint32(min(max(time.Until(label.Deadline).Milliseconds()+1, 1), math.MaxUint32))
	}
	return header
}

// getLabel counts the timeout from now, so the deadline is never earlier than the caller's.
func (h frameHeader) getLabel() admission.Label {
	label := admission.Label{Tenant: h.tenant, Class: min(h.class, admission.ClassBulk)}
	if h.timeoutMs != 0 {
		label.Deadline = time.Now().Add(time.Duration(h.timeoutMs) * time.Millisecond)
	}
	return label
}

// appendFrame appends the header and the message, which may be nil, but not the payload.
func appendFrame(destination []byte, header frameHeader, message Message, messageSize, payloadSize int) []byte {
	destination = append(slices.Grow(destination, headerSize+messageSize), byte(header.kind)|byte(header.flags), byte(header.method))
	destination = binary.LittleEndian.AppendUint64(destination, header.callID)
	destination = binary.LittleEndian.AppendUint64(destination, header.clusterID)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(messageSize))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(payloadSize))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(header.tenant))
	destination = append(binary.LittleEndian.AppendUint32(destination, header.timeoutMs), byte(header.class))
	return appendMessage(destination, message, messageSize)
}

func appendMessage(destination []byte, message Message, size int) []byte {
	if size == 0 {
		return destination
	}
	start := len(destination)
	destination = slices.Grow(destination, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(destination[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return destination
}

func getMessageSize(message Message) int {
	if message == nil {
		return 0
	}
	return message.SizeVT()
}

type frameReader struct {
	secured io.Reader
	// raw is beneath secured.
	raw           *socket
	authenticator [authenticatorSize]byte
	header        [headerSize]byte
	scratch       []byte
}

// readFrame returns a message that is valid until the next call, and a payload that the caller owns.
func (r *frameReader) readFrame() (header frameHeader, message []byte, payload buffer.Slice, err error) {
	if _, err = io.ReadFull(r.secured, r.header[:]); err != nil {
		return header, nil, payload, err
	}
	header = frameHeader{kind: frameKind(r.header[0] & frameKindMask), flags: frameFlags(r.header[0] &^ frameKindMask),
		method: MethodID(r.header[1]),
		callID: binary.LittleEndian.Uint64(r.header[2:]), clusterID: binary.LittleEndian.Uint64(r.header[10:]),
		tenant:    admission.Tenant(binary.LittleEndian.Uint32(r.header[26:])),
		timeoutMs: binary.LittleEndian.Uint32(r.header[30:]), class: admission.Class(r.header[34])}
	messageSize, payloadSize := int(binary.LittleEndian.Uint32(r.header[18:])), int(binary.LittleEndian.Uint32(r.header[22:]))
	if max(messageSize, payloadSize) > MaxMessageSize {
		return header, nil, payload, fmt.Errorf("frame has a %d-byte message and a %d-byte payload, limit %d", messageSize, payloadSize, MaxMessageSize)
	}
	message = slices.Grow(r.scratch[:0], messageSize)[:messageSize]
	if messageSize <= maxRetainedSize {
		r.scratch = message
	}
	if _, err = io.ReadFull(r.secured, message); err != nil || payloadSize == 0 {
		return header, message, payload, err
	}
	payload = buffer.GetBuffer(payloadSize).GetSlice()
	if err = r.readPayload(header.flags, payload.Bytes); err != nil {
		payload.Release()
		return header, nil, buffer.Slice{}, err
	}
	return header, message, payload, nil
}

func (r *frameReader) readPayload(flags frameFlags, destination []byte) error {
	if flags&flagBypass == 0 {
		_, err := io.ReadFull(r.secured, destination)
		return err
	}
	if flags&flagAuthenticator == 0 {
		return r.raw.readPayload(destination)
	}
	if _, err := io.ReadFull(r.secured, r.authenticator[:]); err != nil {
		return err
	}
	if err := r.raw.readPayload(destination); err != nil {
		return err
	}
	return verifyPayload(&r.authenticator, destination)
}
