// Package policy compiles and evaluates documents in a subset of the IAM policy language.
//
// Invariants:
//
//  1. A document compiles only if every element of it is enforced.
//  2. Evaluation allocates nothing, and its time is linear in the size of the document and of the resource name, apart
//     from at most maxSearchCost bytes of patterns.
package policy

import "slices"

// MaxSize limits a document, in bytes.
const MaxSize = 20 << 10

// Effect is the result of a policy for one request. Of two results, the higher one prevails.
type Effect uint8

// The effects, by precedence.
const (
	NoEffect Effect = iota
	Allow
	Deny
)

// Request is what a policy judges.
type Request struct {
	Action Action
	// UserID is empty unless the caller is an IAM user. Only a bucket policy compares it.
	UserID     string
	Conditions *Conditions
}

// Policy is a compiled document. It is immutable, and nil stands for a policy without statements.
type Policy struct {
	statements []statement
	size       int
	cost       Cost
}

type statement struct {
	effect    Effect
	actions   actionSet
	resources []pattern
	// userIDs is nil if the statement applies to every caller.
	userIDs    []string
	conditions []condition
}

// Evaluate returns the highest effect among the statements that match request on the resource with this ARN.
func (p *Policy) Evaluate(request Request, resource []byte) (effect Effect) {
	if p == nil {
		return NoEffect
	}
	for index := range p.statements {
		if s := &p.statements[index]; s.effect > effect && s.actions.hasAction(request.Action) && s.matchesRequest(request, resource) {
			effect = s.effect
		}
	}
	return effect
}

func (s *statement) matchesRequest(request Request, resource []byte) bool {
	if s.userIDs != nil && !slices.Contains(s.userIDs, request.UserID) || !matchesAny(s.resources, resource) {
		return false
	}
	for index := range s.conditions {
		if !s.conditions[index].isSatisfied(request.Conditions, s.effect) {
			return false
		}
	}
	return true
}

func matchesAny(patterns []pattern, text []byte) bool {
	for _, candidate := range patterns {
		if candidate.matchesText(text) {
			return true
		}
	}
	return false
}
