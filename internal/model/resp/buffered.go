package resp

// Most commands are small, and arrive whole. This file reads those where they lie in the buffer.
// It refuses nothing: whatever it does not take is left to the rest of the Parser.

// nextInHand takes the next command into words, if it is such a one.
func (p *Parser) nextInHand() bool {
	content, _ := p.source.Peek(p.source.Buffered()) // which cannot fail
	rest, found := p.cutCommand(content)
	if !found {
		p.words = p.words[:0]
		return false
	}
	p.source.Discard(len(content) - len(rest))
	return true
}

func (p *Parser) cutCommand(content []byte) (rest []byte, found bool) {
	count, rest, found := cutLength(content, '*')
	if !found || count == 0 || count > min(keptWords, p.maxWords) {
		return nil, false
	}
	p.words = p.words[:0]
	for range count {
		var size int
		size, rest, found = cutLength(rest, '$')
		if !found || len(rest) < size+2 || rest[size] != '\r' || rest[size+1] != '\n' {
			return nil, false
		}
		p.words = append(p.words, rest[:size:size])
		rest = rest[size+2:]
	}
	return rest, len(content)-len(rest) <= min(keptBytes, p.maxBytes)
}

// cutLength reads a line such as "$12\r\n", of up to four digits.
func cutLength(content []byte, kind byte) (length int, rest []byte, found bool) {
	const mostDigits = 4
	if len(content) == 0 || content[0] != kind {
		return 0, nil, false
	}
	end := 1
	for ; end <= mostDigits && end < len(content) && content[end]-'0' <= 9; end++ {
		length = 10*length + int(content[end]-'0')
	}
	if end == 1 || len(content) < end+2 || content[end] != '\r' || content[end+1] != '\n' {
		return 0, nil, false
	}
	return length, content[end+2:], true
}
