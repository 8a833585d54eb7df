package policy

import "unsafe"

// patternStepCount is the work for a pattern that searches nothing.
const patternStepCount = 8

// Cost bounds the work of an evaluation, in steps of about a nanosecond. Costs of several policies add up.
type Cost struct{ fixedCount, countPerByte int }

// AddCost returns the sum of both.
func (c Cost) AddCost(other Cost) Cost {
	return Cost{c.fixedCount + other.fixedCount, c.countPerByte + other.countPerByte}
}

// CountSteps takes the size of the longest text that patterns are matched with.
func (c Cost) CountSteps(textSize int) int { return c.fixedCount + c.countPerByte*textSize }

// GetCost returns the cost of Evaluate.
func (p *Policy) GetCost() Cost {
	if p == nil {
		return Cost{}
	}
	return p.cost
}

// GetSize returns the memory that p holds, in bytes.
func (p *Policy) GetSize() int {
	if p == nil {
		return 0
	}
	return p.size
}

func getCapacitySize[Element any](elements []Element) int {
	return cap(elements) * int(unsafe.Sizeof(elements[0]))
}

// measureStatements sets the size and the cost of a policy whose document has documentSize bytes.
func (p *Policy) measureStatements(documentSize int) {
	// The texts are copies of parts of the document, which allocation rounds up.
	p.size = getCapacitySize(p.statements) + 2*documentSize
	for _, s := range p.statements {
		p.measurePatterns(s.resources)
		p.size += getCapacitySize(s.userIDs) + getCapacitySize(s.conditions)
		for _, tested := range s.conditions {
			p.measurePatterns(tested.patterns)
			p.size += getCapacitySize(tested.booleans) + getCapacitySize(tested.networks) + getCapacitySize(tested.numbers)
			p.cost.fixedCount += patternStepCount * (len(tested.booleans) + len(tested.networks) + len(tested.numbers))
		}
	}
}

func (p *Policy) measurePatterns(patterns []pattern) {
	p.size += getCapacitySize(patterns)
	for _, measured := range patterns {
		p.size += getCapacitySize(measured)
		p.cost.fixedCount += patternStepCount*len(measured) + len(measured[0].text)
		if p.cost.countPerByte += measured.getSearchCost(); len(measured) > 2 {
			p.cost.countPerByte++
		}
	}
}
