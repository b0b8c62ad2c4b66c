// The test guest in Go. The first segment of the path picks a behaviour, and the second is its
// number. It calls the few functions of wasi:http that it needs by hand, so it has no dependencies.
package main

import (
	"bytes"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

// Tests overwrite this in the built component, to make services that differ only in data.
const mark = "mark:________________________________"

var (
	calls int
	// Where the host puts a result that is more than one number.
	result [8]uint32
	// Where it puts the path.
	target [1 << 16]byte
)

//go:wasmimport wasi:http/types@0.2.10 [method]incoming-request.path-with-query
func pathWithQuery(request uint32, result unsafe.Pointer)

//go:wasmimport wasi:http/types@0.2.10 [constructor]fields
func newFields() uint32

//go:wasmimport wasi:http/types@0.2.10 [constructor]outgoing-response
func newResponse(fields uint32) uint32

//go:wasmimport wasi:http/types@0.2.10 [method]outgoing-response.body
func responseBody(response uint32, result unsafe.Pointer)

//go:wasmimport wasi:http/types@0.2.10 [static]response-outparam.set
func setResponse(out, isError, response, _ uint32, _ uint64, _, _, _, _ uint32)

//go:wasmimport wasi:http/types@0.2.10 [method]outgoing-body.write
func bodyStream(body uint32, result unsafe.Pointer)

//go:wasmimport wasi:io/streams@0.2.10 [method]output-stream.blocking-write-and-flush
func write(stream uint32, text string, result unsafe.Pointer)

//go:wasmimport wasi:io/streams@0.2.10 [resource-drop]output-stream
func dropStream(stream uint32)

//go:wasmimport wasi:http/types@0.2.10 [static]outgoing-body.finish
func finish(body, hasTrailers, trailers uint32, result unsafe.Pointer)

// Under this name the adapter does not call it, which it would do before Go has started.
//
//go:wasmexport cabi_import_realloc
func allocate(_, _, _, _ uint32) unsafe.Pointer {
	return unsafe.Pointer(&target)
}

//go:wasmexport wasi:http/incoming-handler@0.2.10#handle
func handle(request, out uint32) {
	place := unsafe.Pointer(&result)
	pathWithQuery(request, place)
	path := string(target[:result[2]])
	text := behave(path)
	response := newResponse(newFields())
	responseBody(response, place)
	body := result[1]
	setResponse(out, 0, response, 0, 0, 0, 0, 0, 0)
	bodyStream(body, place)
	stream := result[1]
	write(stream, text, place)
	if path == "/throws" {
		panic("as asked")
	}
	dropStream(stream)
	finish(body, 0, 0, unsafe.Pointer(&target))
}

func behave(path string) string {
	segments := strings.Split(path+"/0/0", "/")
	number, _ := strconv.Atoi(segments[2])
	switch segments[1] {
	case "counter":
		calls++
		return strconv.Itoa(calls)
	case "grow":
		return strconv.Itoa(len(bytes.Repeat([]byte{1}, number<<20)))
	case "sleep":
		time.Sleep(time.Duration(number) * time.Millisecond)
	case "trap":
		runtime.Breakpoint()
	}
	return mark
}

func main() {}
