package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/packed"
)

type messageFlags uint8

const (
	flagReject messageFlags = 1 << iota
	// flagQuiesce, on a heartbeat, announces that no more heartbeats follow.
	flagQuiesce
	// flagReportApplied, on a heartbeat, requests another response after the follower has applied.
	flagReportApplied
	// flagMissing marks a store's notice that it lacks the replica. Raft never steps it.
	flagMissing
	// flagBacklogged, on a follower's message, means that it receives entries faster than it applies them.
	flagBacklogged
)

// message is a Raft message with its envelope.
type message struct {
	*raftpb.Message
	// peer is the recipient of an outgoing message, or the sender of an incoming one.
	peer    *peer
	rangeID uint64
	flags   messageFlags
	// progress is the truncation index in a leader's message, and the applied index in a follower's.
	progress uint64
	// senderBootID is set in an incoming message. The peer may have restarted since.
	senderBootID uint64
}

// appendMessage encodes m as a sequence of varints and fields, without reflection.
func appendMessage(destination []byte, m message) []byte {
	if m.GetReject() {
		m.flags |= flagReject
	}
	for _, value := range [...]uint64{
		m.rangeID, uint64(m.flags), m.progress, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), uint64(len(m.Entries)),
	} {
		destination = binary.AppendUvarint(destination, value)
	}
	for _, entry := range m.Entries {
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, entry.GetTerm()), uint64(entry.GetType()))
		destination = packed.AppendField(destination, entry.Data)
	}
	return packed.AppendField(destination, m.Context)
}

// readMessage reverses appendMessage. The data of entries aliases the input.
func readMessage(d *packed.Decoder) message {
	// One allocation holds the message and the targets of its pointer fields.
	storage := &struct {
		message     raftpb.Message
		messageType raftpb.MessageType
		values      [7]uint64
		isRejection bool
	}{}
	m := message{Message: &storage.message, rangeID: d.ReadVarint(), flags: messageFlags(d.ReadVarint()), progress: d.ReadVarint()}
	storage.messageType, storage.isRejection = raftpb.MessageType(d.ReadVarint()), m.flags&flagReject != 0
	m.Type, m.Reject = &storage.messageType, &storage.isRejection
	for index, field := range [...]**uint64{&m.From, &m.To, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		storage.values[index] = d.ReadVarint()
		*field = &storage.values[index]
	}
	for offset, count := uint64(0), d.ReadVarint(); offset < count && !d.IsMalformed; offset++ {
		m.Entries = append(m.Entries, newEntry(d.ReadVarint(), m.GetIndex()+1+offset, raftpb.EntryType(d.ReadVarint()), d.ReadField()))
	}
	m.Context = d.ReadField()
	return m
}

// newEntry returns an entry in one allocation.
func newEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	storage := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	entry := &storage.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &storage.term, &storage.index, &storage.entryType, data
	return entry
}

func newRaftMessage(messageType raftpb.MessageType, from, to, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: &messageType, From: &from, To: &to, Term: &term}
}

func isVoteRequest(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgPreVote
}

func isFromLeader(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
}

// getCandidatePosition returns the end of the candidate's log from a vote request.
func getCandidatePosition(m *raftpb.Message) position { return position{m.GetLogTerm(), m.GetIndex()} }
