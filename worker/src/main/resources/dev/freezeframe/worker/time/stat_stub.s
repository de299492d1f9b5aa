# The listing of StatStub.CODE, which ClockStubTest assembles and compares. The code is position-independent.
# It converts the file times in the result of a stat, as FileTimes would, if each precedes or follows all stops.
    .intel_syntax noprefix
    .text
parameters:                         # FileTimes.Bounds. They change only while every thread of the process is stopped.
    .quad 0                         # offsetNanos
    .quad 0                         # oldLimitSeconds
    .quad 0                         # newStartSeconds
    .quad 0                         # newLimitSeconds

# eax: the result of the call, rcx: its buffer. Like a system call, keeps the flags and all registers but rax, rcx and r11.
# Returns with the result in rax and 0 in rcx, unless the worker has to translate the call. Also releases the red zone.
convert_stat:
    pushfq
    test eax, eax
    jnz 6f
    add rcx, 72                     # atime, mtime, ctime
    push 32
    mov rax, [rcx + 16]
    jmp 1f
convert_statx:
    pushfq
    test eax, eax
    jnz 6f
    add rcx, 64                     # atime, btime, ctime, mtime
    push 48
    mov rax, [rcx + 48]
1:  pop r11                         # The position of the last time.
    push rdx
    push rdi
    push rsi
    lea rsi, [rip + parameters]
    push [rsi]
    cmp rax, [rsi + 8]              # An mtime after the stops can lie in the future of an earlier ctime.
    jl 2f
    mov rax, [rcx + 32]
    cmp rax, [rsi + 16]
    jl 7f
2:  mov rax, [rcx + r11]
    cmp rax, [rsi + 8]
    jl 3f
    cmp rax, [rsi + 16]
    jl 7f
    cmp rax, [rsi + 24]
    jge 7f
    mov edi, 1000000000
    mul rdi
    add rax, [rcx + r11 + 8]
    sub rax, [rsp]
    div rdi
    mov [rcx + r11], rax
    mov [rcx + r11 + 8], rdx
3:  sub r11d, 16
    jns 2b
    pop rax
    sub rax, [rsi]                  # This is 0 unless a stop has changed the parameters meanwhile.
5:  pop rsi
    pop rdi
    pop rdx
    mov rcx, rax
4:  popfq
    ret 128
6:  xor ecx, ecx
    jmp 4b
7:  pop rax
    or eax, 1
    jmp 5b

# The template of a trampoline, which replaces "mov eax, NUMBER; syscall". StatStub fills in the operands.
    .org 0xb8, 0xcc
trampoline:
    lea rsp, [rsp - 128]            # The red zone.
    push r9
    movabs r9, 0                    # SeccompFilter.createSiteMarker
    mov eax, 0
    syscall
    pop r9
    mov rcx, rdx                    # The buffer.
    call convert_stat
    jrcxz 1f
    mov eax, 0
    syscall                         # Without the marker, so that it is trapped.
1:  .byte 0xe9                      # jmp rel32, behind the replaced instructions.
    .long 0
