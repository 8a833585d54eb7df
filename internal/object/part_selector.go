package object

import "github.com/rangestore/rangestore/internal/pb"

// PartSelector walks ascending part runs.
type PartSelector struct{ Runs []*pb.PartRun }

// SelectsPart must be called with ascending numbers.
func (s *PartSelector) SelectsPart(number uint32) bool {
	for len(s.Runs) > 0 && s.Runs[0].First+s.Runs[0].Count <= number {
		s.Runs = s.Runs[1:]
	}
	return len(s.Runs) > 0 && s.Runs[0].First <= number
}
