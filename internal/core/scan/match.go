package scan

// Matches reports whether a key fits a pattern as Redis spells them, with *, ?,
// [abc], [^abc], [a-c] and \ to quote. It works on bytes, which is why Go's own
// matchers will not do. Work counts the bytes of the pattern that it went through,
// which can come to the product of the two lengths.
func Matches(pattern, key []byte) (matched bool, work int) {
	// After a mismatch, the latest star takes one more byte. Earlier stars need never give way.
	var afterStar, starred []byte
	hasStar := false
	for len(key) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, starred, hasStar = pattern, key, true
			work++
			continue
		}
		rest, fits := matchByte(pattern, key[0])
		work += max(len(pattern)-len(rest), 1)
		switch {
		case fits:
			pattern, key = rest, key[1:]
		case hasStar:
			starred = starred[1:]
			pattern, key = afterStar, starred
		default:
			return false, work
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
		work++
	}
	return len(pattern) == 0, work
}

// matchByte compares a byte with the term that starts the pattern.
func matchByte(pattern []byte, subject byte) (rest []byte, matched bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], subject)
	}
	literal, rest := cutLiteral(pattern)
	return rest, literal == subject
}

// matchClass takes what follows a bracket. One that is not closed runs to the pattern's end.
func matchClass(pattern []byte, subject byte) (rest []byte, matched bool) {
	negated := len(pattern) > 0 && pattern[0] == '^'
	if negated {
		pattern = pattern[1:]
	}
	for len(pattern) > 0 && pattern[0] != ']' {
		var first, last byte
		first, pattern = cutLiteral(pattern)
		if last = first; len(pattern) > 1 && pattern[0] == '-' {
			last, pattern = cutLiteral(pattern[1:])
		}
		matched = matched || min(first, last) <= subject && subject <= max(first, last)
	}
	return pattern[min(1, len(pattern)):], matched != negated
}

func cutLiteral(pattern []byte) (literal byte, rest []byte) {
	if pattern[0] == '\\' && len(pattern) > 1 {
		return pattern[1], pattern[2:]
	}
	return pattern[0], pattern[1:]
}
