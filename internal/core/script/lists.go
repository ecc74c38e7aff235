package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

func tableLibrary() *table {
	return library(map[string]builtin{
		"concat": concat,
		"getn":   func(r *run) int { return r.returnInteger(len(r.table(1).list)) },
		"insert": insert,
		"maxn":   greatestKey,
		"remove": remove,
		"sort":   sortList,
	}, nil)
}

func concat(r *run) int {
	t, separator := r.table(1), ""
	if r.argument(2) != lua.LNil {
		separator = r.text(2)
	}
	first, last := r.integerOr(3, 1), r.integerOr(4, len(t.list))
	joined := builder{meter: r.Meter}
	for index := first; index <= last; index++ {
		r.step(1)
		piece, valid := r.toText(t.at(r.Meter, index))
		if !valid {
			r.fail("invalid value (at index %d) in table for 'concat'", index)
		}
		joined.add(piece)
		if index < last {
			joined.add(separator)
		}
	}
	return r.returns(joined.value())
}

// movedValuesPerStep is for shifting a part of a list.
const movedValuesPerStep = 16

func insert(r *run) int {
	t := r.table(1)
	end := len(t.list) + 1
	place := end
	switch r.count() {
	case 2:
	case 3:
		place = r.integer(2)
	default:
		r.fail("wrong number of arguments to 'insert'")
	}
	if place < 1 {
		r.badArgument(2, "position out of bounds")
	}
	if place < end {
		r.step((end - place) / movedValuesPerStep)
		r.store(t, lua.LNumber(end), t.list[end-2])
		copy(t.list[place:end], t.list[place-1:])
	}
	r.store(t, lua.LNumber(place), r.argument(r.count()))
	return 0
}

func remove(r *run) int {
	t := r.table(1)
	last := len(t.list)
	place := r.integerOr(2, last)
	if place < 1 || place > last {
		return 0
	}
	r.step((last - place) / movedValuesPerStep)
	removed := t.list[place-1]
	t.list = slices.Delete(t.list, place-1, place)
	t.trim()
	return r.returns(removed)
}

func greatestKey(r *run) int {
	var greatest lua.LNumber
	for key := range r.table(1).elements(r.Meter) {
		if number, isNumber := key.(lua.LNumber); isNumber && number > greatest {
			greatest = number
		}
	}
	return r.returns(greatest)
}

// sortList is a merge sort, and so stable. Go's own may compare in another order in a later release, which a script could see.
func sortList(r *run) int {
	t, order := r.table(1), r.argument(2)
	if order != lua.LNil && order.Type() != lua.LTFunction {
		r.expected(2, "function")
	}
	less := func(a, b lua.LValue) bool {
		r.step(1)
		if order != lua.LNil {
			return lua.LVAsBool(r.callBack(order, a, b))
		}
		if text, isText := a.(lua.LString); isText {
			r.scan(len(text))
		}
		return r.state.LessThan(a, b)
	}
	r.allocate(valueBytes * len(t.list))
	// The order may be a function that changes the table.
	for index, value := range mergeSort(slices.Clone(t.list), make([]lua.LValue, len(t.list)), less) {
		r.store(t, lua.LNumber(index+1), value)
	}
	return 0
}

func mergeSort(values, spare []lua.LValue, less func(a, b lua.LValue) bool) []lua.LValue {
	if len(values) < 2 {
		return values
	}
	middle := len(values) / 2
	left, right := mergeSort(values[:middle], spare, less), mergeSort(values[middle:], spare, less)
	merged := spare[:0]
	for len(left) > 0 && len(right) > 0 {
		if less(right[0], left[0]) {
			merged, right = append(merged, right[0]), right[1:]
		} else {
			merged, left = append(merged, left[0]), left[1:]
		}
	}
	copy(values, append(merged, left...)) // what is left of the right half is in its place already
	return values
}
