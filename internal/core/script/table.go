package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// table is a Lua table. It is gone through in a fixed order: its list, and then the other keys as they were first set.
type table struct {
	// handle is the table as the interpreter knows it.
	handle lua.LUserData
	// list has the values of the keys from 1 on. It may have holes, but does not end with one.
	list []lua.LValue
	// fields has the other keys, and places says where. A key keeps its place when its value becomes nil, so that a
	// traversal can go on from it. The key just past the list never has a value here.
	fields []field
	places map[lua.LValue]int
	// shared marks a table of the library, which every run uses and none may change.
	shared bool
}

type field struct{ key, value lua.LValue }

func makeTable() *table {
	t := new(table)
	t.handle = lua.LUserData{Value: t, Metatable: metatable}
	return t
}

func (m *Meter) newTable() *table {
	m.step(2)
	m.allocate(tableBytes)
	return makeTable()
}

// listOfWords costs a script nothing, since the size of a request has its own limit.
func listOfWords(words [][]byte) *table {
	t := makeTable()
	t.list = make([]lua.LValue, len(words))
	for index, word := range words {
		t.list[index] = lua.LString(word)
	}
	return t
}

func (t *table) value() lua.LValue { return &t.handle }

// tableOf returns nil for any other type.
func tableOf(value lua.LValue) *table {
	handle, _ := value.(*lua.LUserData)
	if handle == nil {
		return nil
	}
	t, _ := handle.Value.(*table)
	return t
}

// ordinal returns a key as a place in a list, counted from 1, or zero if it could be none.
func ordinal(key lua.LValue) int {
	number, isNumber := key.(lua.LNumber)
	if !isNumber || !(1 <= number && number < math.MaxInt32) || lua.LNumber(int(number)) != number {
		return 0
	}
	return int(number)
}

func (t *table) place(m *Meter, key lua.LValue) (place int, found bool) {
	if text, isText := key.(lua.LString); isText {
		m.scan(len(text))
	}
	place, found = t.places[key]
	return place, found
}

func (t *table) get(m *Meter, key lua.LValue) lua.LValue {
	if at := ordinal(key); 0 < at && at <= len(t.list) {
		return t.list[at-1]
	}
	if place, found := t.place(m, key); found {
		return t.fields[place].value
	}
	return lua.LNil
}

func (t *table) at(m *Meter, index int) lua.LValue {
	if 0 < index && index <= len(t.list) {
		return t.list[index-1]
	}
	return t.get(m, lua.LNumber(index))
}

// set takes any key but nil and NaN.
func (t *table) set(m *Meter, key, value lua.LValue) {
	at := ordinal(key)
	switch {
	case 0 < at && at <= len(t.list):
		t.list[at-1] = value
		t.trim()
	case at == len(t.list)+1 && value != lua.LNil:
		t.push(m, value)
	default:
		t.setField(m, key, value)
	}
}

func (t *table) setField(m *Meter, key, value lua.LValue) {
	if place, found := t.place(m, key); found {
		t.fields[place].value = value
		return
	}
	if value == lua.LNil {
		return
	}
	m.step(2)
	m.allocate(fieldBytes)
	if t.places == nil {
		t.places = map[lua.LValue]int{}
	}
	t.places[key] = len(t.fields)
	t.fields = append(t.fields, field{key, value})
}

// push lengthens the list, and moves into it the fields that then follow it. After a nil the caller must trim.
func (t *table) push(m *Meter, value lua.LValue) {
	t.takeField(len(t.list) + 1)
	for {
		m.allocate(valueBytes)
		t.list = append(t.list, value)
		value = t.takeField(len(t.list) + 1)
		if value == lua.LNil {
			return
		}
	}
}

func (t *table) takeField(index int) lua.LValue {
	if len(t.places) == 0 {
		return lua.LNil
	}
	place, found := t.places[lua.LNumber(index)]
	if !found {
		return lua.LNil
	}
	value := t.fields[place].value
	t.fields[place].value = lua.LNil
	delete(t.places, lua.LNumber(index))
	return value
}

func (t *table) trim() {
	for len(t.list) > 0 && t.list[len(t.list)-1] == lua.LNil {
		t.list = t.list[:len(t.list)-1]
	}
}

// next returns the element after a key, or the first if that is nil. It fails for a key that the table cannot have had.
func (t *table) next(m *Meter, key lua.LValue) (following field, valid bool) {
	inList, inFields := 0, 0
	if place, found := t.place(m, key); found {
		inList, inFields = len(t.list), place+1
	} else if inList = ordinal(key); inList == 0 && key != lua.LNil {
		return field{}, false
	}
	for ; inList < len(t.list); inList++ {
		m.step(1)
		if t.list[inList] != lua.LNil {
			return field{lua.LNumber(inList + 1), t.list[inList]}, true
		}
	}
	for ; inFields < len(t.fields); inFields++ {
		m.step(1)
		if t.fields[inFields].value != lua.LNil {
			return t.fields[inFields], true
		}
	}
	return field{lua.LNil, lua.LNil}, true
}

// elements goes through a table that does not change meanwhile.
func (t *table) elements(m *Meter) func(yield func(key, value lua.LValue) bool) {
	return func(yield func(key, value lua.LValue) bool) {
		element, _ := t.next(m, lua.LNil)
		for element.key != lua.LNil && yield(element.key, element.value) {
			element, _ = t.next(m, element.key)
		}
	}
}
