<script>
  import { onMount } from "svelte";

  const { data } = $props();
  let added = $state(0);
  onMount(() => void added++);
</script>

<p>Count: {data.start + added}</p>
